package files_test

import (
	"context"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// A command that timed out is sent again, and its first copy may arrive at any time.
func TestLateCopiesOfARenamesCommandsChangeNothing(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx, source, destination := context.Background(), c.NameIn(1), c.NameIn(2)
		change := func(request files.Request) {
			_, err := c.Files.Change(ctx, &request)
			c.Must(err)
		}
		c.Must(c.Append(source, []byte("renamed")))
		c.Must(c.Append(destination, []byte("replaced")))

		var sent []*meta.ProposeRequest
		c.Overhear = func(from string, request, _ rpc.Message) {
			if proposal, ok := request.(*meta.ProposeRequest); ok && from == "gateway-1" {
				sent = append(sent, proposal)
			}
		}
		change(files.Request{Verb: catalog.Verb_VERB_RENAME, Name: source, Destination: destination})
		c.Overhear = nil
		change(files.Request{Verb: catalog.Verb_VERB_DELETE, Name: destination})
		c.Must(c.Append(destination, []byte("newest")))

		c.Check(slices.ContainsFunc(sent, func(p *meta.ProposeRequest) bool { return p.Group == 2 }), "no lock was overheard")
		for _, proposal := range sent {
			var batch catalog.Batch
			c.Must(batch.Decode(proposal.Command))
			_, err := c.Meta.DoAll(ctx, proposal.Group, batch.Commands)
			c.Must(err)
		}
		content := string(c.Read(destination))
		c.Check(content == "newest", "the name leads to %q", content)
	})
}
