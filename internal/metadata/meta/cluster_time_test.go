package meta_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

func TestAGatewaysWrongClockDatesNothing(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		for _, skew := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			c.Processes["gateway-1"].SetSkew(skew)
			c.Sleep(10 * time.Second)
			id, err := c.Files.BeginUpload(t.Context(), "default/a", "", nil, 0)
			c.Must(err)
			right := c.Processes["meta-1"].Now()
			c.Check(c.Meta.ClusterTime().Sub(right).Abs() < time.Second, "at %v the gateway has %v", right, c.Meta.ClusterTime())
			c.Check(files.UploadBegan(id).Sub(right).Abs() < time.Second, "an upload of %v began at %v", right, files.UploadBegan(id))
		}
	})
}
