package workload

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// datedLog is a file with one writer, who so knows its bytes and about when each was appended.
type datedLog struct {
	path    string
	content []byte
	appends []history.DatedAppend
}

// readByTime changes one log after another in every way, and reads periods of that and of the earlier ones.
func (c *client) readByTime(ctx context.Context) {
	const steps = 80
	var logs []*datedLog
	for step := 0; sleep(ctx, c.upTo(400*time.Millisecond)); step++ {
		if step%steps == 0 {
			logs = append(logs, &datedLog{path: fmt.Sprint("/v1/files/default/", c.prefix("dated"), len(logs))})
		}
		if c.changeDated(ctx, logs[len(logs)-1]) {
			c.readPeriod(ctx, logs[c.random.IntN(len(logs))])
		}
	}
}

// changeDated returns false if ctx is done first. If a write is refused, the reads show that.
func (c *client) changeDated(ctx context.Context, log *datedLog) bool {
	id, size := c.lastID.Add(1), len(log.content)
	text := strings.Repeat(fmt.Sprintln("write", id), 1+c.random.IntN(20))
	send := func(method, query, body string) {
		c.insist(ctx, method, log.path+query, http.Header{"Idempotency-Key": {fmt.Sprint(c.run, id)}}, body)
	}
	switch choice := c.random.IntN(20); {
	case choice < 13 || size < 4*len(text):
		call := c.recorder.Now()
		send(http.MethodPost, "?append", text)
		log.content = append(log.content, text...)
		log.appends = append(log.appends, history.DatedAppend{From: size, To: len(log.content), Call: call, Return: c.recorder.Now()})
	case choice < 16:
		text = strings.Repeat(text, 1+c.random.IntN(size/len(text)))
		offset := c.random.IntN(size - len(text) + 1)
		send(http.MethodPatch, fmt.Sprint("?offset=", offset), text)
		copy(log.content[offset:], text)
	case choice < 17:
		last := &log.appends[len(log.appends)-1]
		last.To -= c.random.IntN(last.To - last.From)
		send(http.MethodPost, fmt.Sprint("?truncate=", last.To), "")
		log.content = log.content[:last.To]
	case choice < 18:
		send(http.MethodPost, "?tier="+[]string{"hot", "cold"}[c.random.IntN(2)], "")
	default:
		send(http.MethodPost, "?repack", "")
	}
	return ctx.Err() == nil
}

func (c *client) readPeriod(ctx context.Context, log *datedLog) {
	read := history.PeriodRead{File: log.path, Appends: slices.Clone(log.appends), Since: log.appends[c.random.IntN(len(log.appends))].Call}
	read.Until = read.Since + c.upTo(8*time.Second)
	format := func(moment history.Time) string { return time.Unix(0, int64(moment)).UTC().Format(time.RFC3339Nano) }
	status, header, content, _ := c.insist(ctx, http.MethodGet, log.path+"?since="+format(read.Since)+"&until="+format(read.Until), http.Header{}, "")
	if read.Status = status; status == 0 {
		return
	}
	offset, err := strconv.Atoi(header.Get("Quarry-Offset"))
	read.From, read.To, read.Repacked = offset, offset+len(content), number(header.Get("Quarry-Extents")) < int64(len(log.appends))
	read.Sound = err == nil && offset >= 0 && read.To <= len(log.content) && bytes.Equal(content, log.content[offset:read.To])
	c.recorder.Record(history.Event{PeriodRead: &read})
}
