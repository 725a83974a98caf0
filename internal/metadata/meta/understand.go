package meta

import (
	"bytes"
	"cmp"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

var (
	batchSchema         = protocol.SchemaOf(&catalog.Batch{})
	rosterCommandSchema = protocol.SchemaOf(&roster.Command{})
	rosterSchema        = protocol.SchemaOf(&roster.Roster{})
	receiptSchema       = protocol.SchemaOf(&roster.Receipt{})
)

// checkCommand says why this program could not apply a command as its author meant it.
func (s *Server) checkCommand(group uint32, command []byte) error {
	if group == roster.RootGroup {
		return rosterCommandSchema.Check(command) // A raise of the version may yet be refused. If it is not, the node ends.
	}
	return cmp.Or(batchSchema.Check(command), s.speaks.Check(catalog.VersionInBatch(command)))
}

// checkRecord does the same for a record of a snapshot.
func (s *Server) checkRecord(group uint32, key, value []byte) error {
	switch {
	case group != roster.RootGroup:
		return cmp.Or(catalog.CheckRecord(key, value), s.speaks.Check(catalog.VersionInRecord(key, value)))
	case bytes.Equal(key, rosterKey):
		var stored roster.Roster
		return cmp.Or(rosterSchema.Check(value), stored.UnmarshalVT(value), s.speaks.Check(stored.ClusterVersion))
	case bytes.HasPrefix(key, []byte{receiptSpace}):
		return receiptSchema.Check(value)
	}
	return nil
}

// MessagesIn is [catalog.MessagesIn] for any group.
func MessagesIn(group uint32, key, value []byte) (kind protoreflect.FullName, messages [][]byte) {
	switch {
	case group != roster.RootGroup:
		return catalog.MessagesIn(key, value)
	case bytes.Equal(key, rosterKey):
		return rosterSchema.Name(), [][]byte{value}
	case bytes.HasPrefix(key, []byte{receiptSpace}):
		return receiptSchema.Name(), [][]byte{value}
	}
	return "", nil
}

// mustDecode takes the error of decoding a command that has passed checkCommand.
func mustDecode(err error) {
	if err != nil {
		panic(fmt.Sprintf("meta: a command passed its check, but cannot be decoded: %v", err))
	}
}
