package meta_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"math"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/test/rig"
)

// A removed meta node keeps the key that proves a seal. No election could follow the last term.
func TestAForgedSealDoesNotUseUpAGroupsTerms(t *testing.T) {
	t.Parallel()
	rig.Play(t, withASpareMetaNode, func(c *rig.Cluster) {
		c.Must(c.Append("default/file", []byte("bytes")))
		key, thief := c.Assembled("meta-4").Config.WitnessKey, c.Witnesses()[0]
		drainAndRemove(c, "meta-4")
		seal, mac := &timeline.Seal{Group: 1, Term: math.MaxUint64}, hmac.New(sha256.New, []byte(key))
		mac.Write(append([]byte{0}, rpc.Marshal(seal)...))
		seal.Proof = mac.Sum(nil)[:16]
		_, err := c.Inspector.Stores.Witness(context.Background(), thief, &timeline.Updates{Seals: []*timeline.Seal{seal}})
		c.Must(err)
		for range 10 {
			takesAWrite(c)
			c.Sleep(time.Second)
		}
		for _, name := range allMetas {
			c.Must(disk.Replace(c.IdentityDisk(name).Mount(c.Processes["gateway-1"]), commit.ExcludedStoresFile, []byte(thief+"\n")))
		}
		c.Until("a write", 30*time.Second, func() bool { return takesAWrite(c) })
		c.Check(string(c.Read("default/file")) == "bytes", "the file is damaged")
	})
}
