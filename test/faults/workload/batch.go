package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// batches has two producers send batches to three names, while those are read and rotated.
func batches(ctx context.Context, c *client) {
	writing, written := context.WithCancel(ctx)
	produce := func(c *client) {
		var earlier *history.Op
		sizes := map[string]int64{}
		for step := 0; step < 30 && c.think(ctx); step++ {
			ops := c.newBatch(sizes)
			if earlier != nil && earlier.Acknowledged() && c.random.IntN(3) == 0 {
				repeat := history.Request{Kind: history.Append, Name: earlier.Name, Length: earlier.Length, Condition: earlier.Condition, Repeats: earlier.ID}
				ops = append(ops, c.newOp(repeat))
			}
			c.doBatch(ctx, ops)
			for _, op := range ops {
				if op.Acknowledged() {
					sizes[op.Name], earlier = op.Answer.Version.Size, op
				}
			}
			if c.random.IntN(8) == 0 {
				c.repeat(ctx, earlier)
			}
			if earlier != nil && c.recorder.Now()-earlier.Call > time.Minute {
				earlier = nil
			}
		}
	}
	consume := func(c *client) {
		for rotates := c.random.IntN(2) == 0; sleep(writing, c.upTo(10*c.options.Think)); {
			c.do(ctx, history.Request{Kind: history.Get, Name: c.name()})
			if rotates {
				c.do(ctx, history.Request{Kind: history.Rename, Name: "a", Target: "b"})
			}
		}
	}
	c.together(consume, func(c *client) {
		defer written()
		c.together(produce, produce)
	})
}

// newBatch returns a few appends. Some hold only if all before them landed on the sizes last seen.
func (c *client) newBatch(sizes map[string]int64) []*history.Op {
	const longest = 400_000 / content.CellBytes * content.CellBytes // so that a batch stays within its 4 MiB
	batch := c.lastID.Add(1)
	ops := make([]*history.Op, 2+c.random.IntN(6))
	for position := range ops {
		r := history.Request{Kind: history.Append, Name: c.name(), Length: min(c.length(), longest), Batch: batch, Position: position}
		if c.random.IntN(4) == 0 {
			r.Condition.Size = sizes[r.Name]
		}
		sizes[r.Name] += r.Length
		ops[position] = c.newOp(r)
	}
	return ops
}

// doBatch sends the appends together, and then singly those that got no definite result.
func (c *client) doBatch(ctx context.Context, ops []*history.Op) {
	gateway, timeout := c.gateways.pick(c.random), firstTimeout
	if c.random.IntN(hangUpOdds) == 0 {
		timeout = c.upTo(5 * time.Millisecond)
	}
	exchange, hangUp := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer hangUp()
	results, err := c.sendBatch(exchange, gateway.url, ops)
	if err != nil && timeout == firstTimeout {
		gateway.avoid()
	}
	now := c.recorder.Now()
	for i, op := range ops {
		if err != nil || doubt(results[i].Status, "") != nil {
			op.Doubts++
			c.persist(ctx, op)
			continue
		}
		op.LastCall, op.Return, op.End, op.Answer = op.Call, now, now, results[i].answer(gateway.url)
		c.recorder.Record(history.Event{Op: op})
	}
}

type result struct {
	Status                  int
	Code                    string
	FileID                  string `json:"file_id"`
	Offset, Version, Size   int64
	ETag, Modified, Expires string
}

func (r result) answer(gateway string) history.Answer {
	answer := history.Answer{Gateway: gateway, Status: r.Status, Code: r.Code}
	if r.Status == http.StatusOK {
		modified := time.Unix(0, int64(moment(r.Modified))).UTC().Format(http.TimeFormat)
		answer.Offset = r.Offset
		answer.Version = history.Version{FileID: r.FileID, Number: r.Version, Size: r.Size, ETag: r.ETag, Modified: modified, Expires: moment(r.Expires)}
	}
	return answer
}

// sendBatch returns a result for each append. One that the gateway owes and
// did not give has the status of the batch, and a code that no checker accepts.
func (c *client) sendBatch(ctx context.Context, gateway string, ops []*history.Op) ([]result, error) {
	var body bytes.Buffer
	for _, op := range ops {
		header := http.Header{}
		c.setHeaders(header, op)
		fmt.Fprintf(&body, "%s/%s%s %d\n", c.bucket(op.Family), c.prefix(op.Family), op.Name, op.Length)
		_ = header.Write(&body) // a buffer takes everything
		body.WriteString("\n")
		body.Write(payload(op))
	}
	return c.postBatch(ctx, gateway, &body, len(ops))
}

func (c *client) postBatch(ctx context.Context, gateway string, body io.Reader, appends int) ([]result, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, gateway+"/v1/appends", body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.cluster.Token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct{ Results []result }
	err = json.NewDecoder(response.Body).Decode(&answer)
	for len(answer.Results) < appends {
		answer.Results = append(answer.Results, result{Status: response.StatusCode, Code: "no result"})
	}
	return answer.Results, err
}
