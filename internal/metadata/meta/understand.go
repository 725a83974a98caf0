package meta

import (
	"bytes"
	"fmt"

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
func checkCommand(group uint32, command []byte) error {
	if group == roster.RootGroup {
		return rosterCommandSchema.Check(command)
	}
	return batchSchema.Check(command)
}

// checkRecord does the same for a record of a snapshot.
func checkRecord(group uint32, key, value []byte) error {
	switch {
	case group != roster.RootGroup:
		return catalog.CheckRecord(key, value)
	case bytes.Equal(key, rosterKey):
		return rosterSchema.Check(value)
	case bytes.HasPrefix(key, []byte{receiptSpace}):
		return receiptSchema.Check(value)
	}
	return nil
}

// mustDecode takes the error of decoding a command that has passed checkCommand.
func mustDecode(err error) {
	if err != nil {
		panic(fmt.Sprintf("meta: a command passed its check, but cannot be decoded: %v", err))
	}
}
