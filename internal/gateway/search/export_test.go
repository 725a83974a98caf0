package search

// ShareEverything has even the least search ask for help.
func (s *Service) ShareEverything() {
	s.peers.fromBytes, s.peers.fromExtents, s.peers.leastBytes, s.peers.leastExtents = 0, 0, 1, 1
	s.peers.running[s.peers.self] = 1
}
