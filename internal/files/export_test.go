package files

// LimitMemory lets a test reach the limits with few bytes.
func (s *Service) LimitMemory(bytes int64) { s.stagingMemory.limit, s.readMemory.limit = bytes, bytes }
