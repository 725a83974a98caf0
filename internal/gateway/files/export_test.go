package files

import "fernhill.example/quarry/internal/base/flow"

func (s *Service) resize(bytes int64, limits ...**flow.Limit) {
	for _, limit := range limits {
		*limit = flow.NewLimit(s.rt, flow.Config{Capacity: bytes, Queue: mostWaiting, Wait: memoryWait})
	}
}

// LimitMemory lets a test reach the limits with few bytes.
func (s *Service) LimitMemory(bytes int64) {
	s.resize(bytes, &s.receiver.smallMemory, &s.finder.memory)
}

// LimitBorrowing sets the memory that only makes long bodies and reads faster.
func (s *Service) LimitBorrowing(bytes int64) {
	s.resize(bytes, &s.receiver.streamMemory, &s.fetcher.readAheadMemory)
}

// Reserved is all the memory and temporary files that requests hold.
func (s *Service) Reserved() (held int64) {
	for _, limit := range []*flow.Limit{s.receiver.smallMemory, s.receiver.streamMemory, s.scratch.openFiles, s.finder.memory, s.fetcher.readAheadMemory, s.watcher.memory} {
		held += limit.Usage().Held
	}
	return held
}

// ScratchFiles lists the gateway's temporary files.
func (s *Service) ScratchFiles() ([]string, error) { return s.scratch.dir.List() }
