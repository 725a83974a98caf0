package policy_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// The second page of a scan asks about another file, which has just expired.
func TestAScanThatChangesItsFileEndsNoNode(t *testing.T) {
	knownbug.Open(t, "scan-page-panics-meta-node")
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx, a := context.Background(), stealing(c, "gateway-2")
		c.Scatter("default/long", 2)
		for ticket := range uint64(4) {
			c.Must(a.propose(&catalog.Command{Kind: &catalog.Command_Renew{Renew: &catalog.Renew{Lease: &catalog.Lease{Holder: a.holder()}, Ticket: &ticket}}}))
		}
		scan := func(id uint64, name string) uint64 {
			query, response := &catalog.FileQuery{Target: &catalog.Target{Name: name}, Reader: a.holder(), Limit: 1, To: math.MaxInt64}, &meta.Response{}
			_ = c.As(a.Identity).Call(ctx, "meta-1", rpc.Route{Name: "meta.scan"}, &meta.ScanRequest{Shard: 1, Scan: id, FileQuery: query}, response) // A refusal is fine.
			return response.Scan
		}
		for round := range 5 { // Some other commit may come in between.
			brief := fmt.Sprint("default/brief-", round)
			_, err := c.Files.Change(ctx, &files.Request{
				Verb: catalog.Verb_VERB_APPEND, Name: brief, Body: bytes.NewReader([]byte{1}), Length: 1,
				Expiry: &entry.Expiry{At: c.Runtime.Now().Add(time.Second).UnixNano()},
			})
			c.Must(err)
			c.Sleep(time.Second)
			scan(scan(0, "default/long"), brief)
		}
		c.Must(c.Append("default/long", []byte{1}))
	})
}
