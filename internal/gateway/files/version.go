package files

import (
	"fernhill.example/quarry/internal/base/protocol"
)

// ClusterVersion is the newest that this gateway has heard of. No file is read or changed under one before protocol.Oldest.
func (s *Service) ClusterVersion() uint32 {
	return protocol.Spoken().InForce(s.meta.Roster().ClusterVersion)
}
