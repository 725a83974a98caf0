package repair_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// silence is an empty reader that ends when its channel is closed.
type silence struct {
	rt    task.Runtime
	ended chan struct{}
}

func (s silence) Read([]byte) (int, error) {
	s.rt.Wait(context.Background(), s.ended, task.Forever)
	return 0, io.EOF
}

func TestAQuietUploadHoldsUpNoDrainAndOutlastsItsTerm(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		ctx, content, quiet := context.Background(), noise(42<<20), silence{c.Runtime, make(chan struct{})}
		body := io.MultiReader(bytes.NewReader(content[:17<<20]), quiet, bytes.NewReader(content[17<<20:]))
		upload := task.Start(c.Runtime, func() (any, error) {
			return c.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/file", IdempotencyKey: "once", Length: -1, Body: body})
		})
		c.Sleep(time.Minute)
		drained := records(c)[0].Stores()[0]
		c.Must(c.Operator().Drain(ctx, drained))
		c.Until("the drain", 5*time.Minute, func() bool { return countOn(c, drained) == 0 })
		c.Sleep(20 * time.Minute)
		close(quiet.ended)
		_, err := upload.Result()
		c.Must(err)
		c.Check(bytes.Equal(c.Read("default/file"), content), "the file is wrong")
	})
}
