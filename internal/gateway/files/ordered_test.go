package files_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// The shard answers the first append with a redirect, and refuses the others only
// because the first has not landed.
func TestAFencedBatchIsStagedAgainAndKeepsItsOrder(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		var lease *catalog.ExpireLease
		fenced := 0
		c.Overhear = func(from string, request, response rpc.Message) {
			proposal, ok := request.(*meta.ProposeRequest)
			if !ok || from != "gateway-1" || proposal.Group == 0 {
				return
			}
			var batch catalog.Batch
			c.Must(batch.Decode(proposal.Command))
			for i, result := range catalog.Results(response.(*meta.Response).Results).Unpack() {
				if renewed := batch.Commands[i].GetRenew(); renewed != nil {
					lease = &catalog.ExpireLease{Holder: renewed.Lease.Holder, RenewedAt: result.Index}
				} else if result.Outcome == catalog.Outcome_OUTCOME_FENCED {
					fenced++
				}
			}
		}
		c.Until("a renewal", time.Minute, func() bool { return lease != nil })
		c.Must(c.Append("default/log", []byte("0")))
		_, err := c.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_ExpireLease{ExpireLease: lease}})
		c.Must(err)

		results, err := c.Files.AppendBatch(ctx, bytes.NewReader([]byte("123")), 3, func(body []byte) (appends []files.Append, _ error) {
			for i := range body {
				appends = append(appends, files.Append{Name: "default/log", Conditions: &catalog.Conditions{Size: new(int64(i + 1))}, Data: body[i : i+1]})
			}
			return appends, nil
		})
		c.Must(err)
		for _, result := range results {
			c.Must(result.Err)
		}
		c.Check(fenced > 0, "the batch met no fence")
		content := c.Read("default/log")
		c.Check(string(content) == "0123", "the log holds %q", content)
	})
}
