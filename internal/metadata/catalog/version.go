package catalog

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/protocol"
)

// A shard takes the cluster's version from its own log, so all replicas begin to apply commands
// in a new way at the same entry. A replica that does not speak the version must halt before that entry.

// The numbers of Batch.commands, Command.adopt_version and Summary.cluster_version.
const commandsField, adoptVersionField, clusterVersionField protowire.Number = 1, 200, 200

// Allows reports whether the shard has adopted a version, so that it may act on what is new in that.
func (s *Summary) Allows(version uint32) bool {
	return version <= max(s.GetClusterVersion(), protocol.First)
}

func (s *Shard) adoptVersion(version uint32) {
	confirmed := s.rulesConfirmedAt() // What an earlier version has ended stays gone.
	if version >= protocol.Safeguards && !s.summary.Allows(protocol.Safeguards) {
		s.rules.beginMending()
	}
	s.summary.ClusterVersion = max(s.summary.ClusterVersion, version)
	s.confirmRulesUntil(confirmed)
}

// ClusterVersion is that of the shard's summary.
func (s *Shard) ClusterVersion() uint32 { return s.summary.ClusterVersion }

// VersionInBatch returns the highest version that an encoded batch adopts, or zero.
func VersionInBatch(encoded []byte) (version uint32) {
	for command := range protocol.Fields(encoded) {
		if kind, _, _ := protowire.ConsumeTag(command.Bytes); command.Number == commandsField && kind == adoptVersionField {
			version = max(version, uint32(protocol.Find(command.Bytes, kind).Value))
		}
	}
	return version
}

// VersionInRecord returns the version that a stored record has adopted, or zero.
func VersionInRecord(key, value []byte) uint32 {
	if !bytes.Equal(key, summarySpace.key()) {
		return 0
	}
	return uint32(protocol.Find(value, clusterVersionField).Value)
}
