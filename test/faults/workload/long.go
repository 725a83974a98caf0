package workload

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

const batchLimit = 1024

// longFile makes a file of many thousand pieces faster than it is repacked. Then it lengthens
// the file's life, cuts it and overwrites most of it, while others read it and append to it.
func longFile(ctx context.Context, c *client) {
	defer sleep(ctx, c.upTo(6*time.Second))
	life := []time.Duration{20 * time.Second, 10 * time.Minute}[c.random.IntN(2)]
	op := c.newOp(history.Request{
		Kind: history.Put, Name: "a", Assembled: true, Length: (9 + c.random.Int64N(6)) * batchLimit * content.CellBytes,
		Expiry: history.Expiry{At: (c.recorder.Now() + life).Truncate(time.Millisecond)},
	})
	if c.assemble(ctx, op) != nil {
		return
	}
	op.Call = c.recorder.Now()
	if !c.persist(ctx, op).Succeeded() {
		return
	}
	changing, changed := context.WithCancel(ctx)
	change := func(c *client) {
		defer changed()
		for hours := range time.Duration(4) {
			size := c.ask(ctx, history.Head).Answer.Version.Size
			choices := []history.Request{
				{Kind: history.SetExpiry, Name: "a", Expiry: history.Expiry{At: op.Expiry.At + (hours+1)*time.Hour}},
				{Kind: history.SetExpiry, Name: "a"},
				{Kind: history.Truncate, Name: "a", Offset: c.bytesUpTo(size)},
				{Kind: history.Overwrite, Name: "a", Offset: c.bytesUpTo(size / 4), Length: content.CellBytes + c.bytesUpTo(size)},
			}
			c.do(ctx, choices[c.random.IntN(len(choices))])
		}
	}
	watch := func(kind history.Kind) func(*client) {
		return func(c *client) {
			for step := 0; step < 10 && sleep(changing, c.upTo(10*time.Millisecond)); step++ {
				c.ask(ctx, kind)
			}
		}
	}
	c.together(change, watch(history.Get), watch(history.Layout), func(c *client) {
		sleep(ctx, c.upTo(50*time.Millisecond))
		c.append(ctx, history.Expiry{})
	})
	c.ask(ctx, history.Get)
	c.ask(ctx, history.Layout)
}

// workbench is the name, outside its family, under which a file is assembled.
func (w *Workload) workbench(family string) string {
	return w.bucket(family) + "/" + w.prefix("workbench") + family
}

// assemble appends a put's body cell by cell. It fails if the load or the file's life is over first.
func (c *client) assemble(ctx context.Context, op *history.Op) error {
	expires := time.Unix(0, int64(op.Expiry.At))
	ctx, cancel := context.WithDeadline(ctx, expires.Add(-2*history.ClockError))
	defer cancel()
	offset := 0
	for cells := range slices.Chunk(content.Payload(op.ID, op.Length), batchLimit*content.CellBytes) {
		var body []byte
		for cell := range slices.Chunk(cells, content.CellBytes) {
			body = fmt.Appendf(body, "%s %d\nIdempotency-Key: %d\nQuarry-If-Size: %[3]d\nQuarry-Expires-At: %s\n\n%s",
				c.workbench(op.Family), len(cell), offset, expires.UTC().Format(time.RFC3339Nano), cell)
			offset += len(cell)
		}
		err := c.retry(ctx, func(ctx context.Context, gateway string) error {
			results, err := c.postBatch(ctx, gateway, bytes.NewReader(body), batchLimit)
			if failed := slices.IndexFunc(results, func(r result) bool { return r.Status != http.StatusOK }); err == nil && failed >= 0 {
				return statusError(results[failed].Status)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
