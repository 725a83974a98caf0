package meta_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestRequestsGoThroughAFollowerWhileTheirLeaderIsOutOfReach(t *testing.T) {
	t.Parallel()
	for _, cut := range [][2]string{{"gateway-1", "meta-1"}, {"meta-1", "gateway-1"}, {"gateway-1", "meta-2"}} {
		t.Run(fmt.Sprint(cut), func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 3}, func(c *rig.Cluster) {
				rounds, forwarded := 0, 0
				useAll := func() (took time.Duration) {
					began := c.Runtime.Elapsed()
					rounds++
					for shard := range uint32(3) {
						c.Must(c.Append(c.NameIn(shard+1), []byte("x")))
						c.Check(len(c.Read(c.NameIn(shard+1))) == rounds, "an append was lost or repeated")
					}
					return c.Runtime.Elapsed() - began
				}
				useAll()
				c.Sleep(10 * time.Second)
				c.Cut(cut[0], cut[1])
				c.Check(useAll() < 5*time.Second, "the way around was found late")
				for range 20 {
					c.Sleep(time.Second)
					c.Check(useAll() < time.Second/2, "the way around is slow")
				}
				problems := fmt.Sprint(status(c).Problems)
				c.Check(!strings.Contains(problems, "take no requests"), "the status says %s", problems)

				c.Heal()
				c.Sleep(5 * time.Second)
				c.Overhear = func(_ string, request, _ rpc.Message) {
					if _, ok := request.(*meta.ForwardedRequest); ok {
						forwarded++
					}
				}
				useAll()
				c.Check(forwarded == 0, "%d requests were forwarded after the way was mended", forwarded)
			})
		})
	}
}
