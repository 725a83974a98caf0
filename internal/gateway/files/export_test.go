package files

import "fernhill.example/quarry/internal/base/flow"

func (s *Service) resize(bytes int64, limits ...**flow.Limit) {
	for _, limit := range limits {
		*limit = flow.NewLimit(s.rt, flow.Config{Capacity: bytes, Queue: mostWaiting, Wait: memoryWait})
	}
}

// LimitMemory lets a test reach the limits with few bytes.
func (s *Service) LimitMemory(bytes int64) { s.resize(bytes, &s.stagingMemory, &s.readMemory) }

// LimitBorrowing sets the memory that only makes long bodies and reads faster.
func (s *Service) LimitBorrowing(bytes int64) { s.resize(bytes, &s.streamMemory, &s.readAheadMemory) }

// Reserved is all the memory and temporary files that requests hold.
func (s *Service) Reserved() (held int64) {
	for _, limit := range []*flow.Limit{s.stagingMemory, s.streamMemory, s.scratchFiles, s.readMemory, s.readAheadMemory} {
		held += limit.Usage().Held
	}
	return held
}

// ScratchFiles lists the gateway's temporary files.
func (s *Service) ScratchFiles() ([]string, error) { return s.scratch.List() }
