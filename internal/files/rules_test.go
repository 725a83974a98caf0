package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/test/rig"
)

func TestRulesForABucketThatIsDeletedMeanwhileAreRefused(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.Must(c.Files.CreateBucket(ctx, "brief"))
		proposals := 0
		c.Overhear = func(from string, request, _ rpc.Message) {
			if proposal, ok := request.(*meta.ProposeRequest); ok && proposal.Group == roster.RootGroup && from == "gateway-1" {
				if proposals++; proposals == 1 {
					c.Must(c.Files.DeleteBucket(ctx, "brief"))
				}
			}
		}
		err := c.Files.SetBucketRules(ctx, "brief", []*entry.Rule{{ColdAfter: int64(time.Hour)}})
		c.Check(errors.Is(err, files.ErrNoSuchBucket) && proposals < 10, "%v, after %d proposals", err, proposals)
	})
}
