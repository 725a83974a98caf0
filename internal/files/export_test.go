package files

// LimitMemory lets a test reach the limits with few bytes.
func (s *Service) LimitMemory(bytes int64) { s.stagingMemory.limit, s.readMemory.limit = bytes, bytes }

// LimitBorrowing sets the memory that only makes long bodies and reads faster.
func (s *Service) LimitBorrowing(bytes int64) {
	s.streamMemory.limit, s.readAheadMemory.limit = bytes, bytes
}

// Reserved is all the memory and disk that requests hold.
func (s *Service) Reserved() (bytes int64) {
	for _, b := range []*budget{&s.stagingMemory, &s.streamMemory, &s.streamDisk, &s.readMemory, &s.readAheadMemory} {
		bytes += b.used.Load()
	}
	return bytes
}

// ScratchFiles lists the gateway's temporary files.
func (s *Service) ScratchFiles() ([]string, error) { return s.scratch.List() }
