package repack_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The swap commits, and its answer is lost. Its repeat comes after an overwrite, which has left no trace of it.
func TestARepackWhoseAnswerWasLostIsNotCalledUntouched(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name, pieces = "default/log", 100
		ctx, content := context.Background(), bytes.Repeat([]byte{2}, pieces)
		c.Must(c.Repacker.Pause(ctx))
		c.Scatter(name, pieces)
		c.AddGateway("gateway-2")
		var swapping context.Context
		isSwap := func(command *catalog.Command) bool { return command.GetSwap() != nil }
		c.Carry = func(call context.Context, _ string, message rpc.Message) error {
			if rig.Proposes(message, isSwap) {
				swapping = call
			} else if call == swapping {
				c.Carry = nil
				overwrite := &files.Request{Verb: catalog.Verb_VERB_OVERWRITE, Name: name, Body: bytes.NewReader(content), Length: pieces}
				_, err := c.OtherGateway("gateway-2").Files.Change(ctx, overwrite)
				c.Must(err)
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		err := c.Repacker.File(ctx, c.Stat(name))
		c.Check(errors.Is(err, meta.ErrUnavailable), "the repack: %v", err)
		c.Check(c.Carry == nil && bytes.Equal(c.Read(name), content), "no answer was lost, or the content is wrong")
	})
}
