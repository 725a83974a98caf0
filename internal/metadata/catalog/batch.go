package catalog

import (
	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/protocol"
)

// The numbers of Command.appends, and of that message's keys.
const appendsField, keysField protowire.Number = 61, 2

// Encode returns the batch as it goes into a shard's log. The version is the cluster's.
func (b *Batch) Encode(version uint32) []byte { return Encode(version, b.Commands...).Bytes }

// Decode undoes Encode. A replica uses a Decoder instead, which leaves the rows as they are.
func (b *Batch) Decode(encoded []byte) error {
	var packed Batch
	err := packed.UnmarshalVT(encoded)
	for _, command := range packed.Commands {
		if command.GetAppends() == nil {
			b.Commands = append(b.Commands, command)
			continue
		}
		for change := range command.GetAppends().changes() {
			b.Commands = append(b.Commands, &Command{Kind: &Command_Change{change.CloneVT()}})
		}
	}
	return err
}

// CountResults returns how many results an encoded batch will have. It must have passed its schema's check.
func CountResults(encoded []byte) (count int) {
	for command := range protocol.Fields(encoded) {
		count += 1 + len(protocol.Find(protocol.Find(command.Bytes, appendsField).Bytes, keysField).Bytes)/KeyBytes
	}
	return count
}

func (c *Command) countResults() int { return 1 + len(c.GetAppends().GetKeys())/KeyBytes }
