package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/mob"
	"fernhill.example/quarry/internal/bench/wire"
)

// Attack is one way in which a key, or a client without one, tries to stop all others.
type Attack struct {
	Name, Description string
	Clients           int
	// prepare, if set, makes the files that the attack needs.
	prepare func(context.Context, *attacker) error
	act     func(*attacker, *mob.Client)
}

// Attacks are all that the benchmark knows.
var Attacks = []Attack{
	{"dripping-bodies", "appends announce 1 MiB and send a byte a minute", 256, nil, (*attacker).drip},
	{"unfinished-bodies", "appends send all but the last byte of 1 MiB", 2000, nil, (*attacker).stopShort},
	{"idle-follows", "follows wait on a file that never grows", 16_500, makeLog, (*attacker).follow},
	{"busy-follows", "follows wait on a file that grows ten times a second", 8000, makeLog, (*attacker).followAndFeed},
	{"stalled-reads", "reads of 32 MiB take no byte", 3000, makeLargeFile, (*attacker).stall},
	{"listings", "clients list pages of 10,000 names without a pause", 200, makeManyFiles, (*attacker).list},
	{"unfinished-headers", "connections without a token send 30 KiB of headers and never end them", 3000, nil, (*attacker).sendHeaders},
	{"idle-connections", "connections without a token make one request and stay", 18_000, nil, (*attacker).idle},
	{"append-flood", "clients append 100 bytes without a pause", 8000, nil, (*attacker).floodAppends},
	{"batch-flood", "clients send batches of 1,024 appends without a pause", 200, nil, (*attacker).floodBatches},
	{"expiry-flips", "clients flip the expiry of one file of very many pieces between 28 s and far off", 2000, makeLongFile, (*attacker).flipExpiry},
	{"layouts", "clients fetch the layout of that file without a pause", 200, makeLongFile, (*attacker).fetchLayout},
}

// attacker is what the clients of one attack share.
type attacker struct {
	*session
	UnderAttack
	token string
	// target is the path of the file that is attacked.
	target string
	flips  atomic.Int64
}

const attackMiB = 1 << 20

var (
	filler = bytes.Repeat([]byte("x"), attackMiB)
	// manyHeaders take the most memory when they are parsed.
	manyHeaders = func() (lines []byte) {
		for i := int64(0); len(lines) < 30<<10; i++ {
			lines = append(strconv.AppendInt(lines, i, 36), ":\r\n"...)
		}
		return lines
	}()
)

// head returns the head of a request with the attacker's key. Each header ends in CRLF.
func (a *attacker) head(method, target, headers string) []byte {
	return fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\n%s\r\n", method, target, a.token, headers)
}

func (a *attacker) appendHead(length int) []byte {
	return a.head(http.MethodPost, a.target+"?append", fmt.Sprintf("Content-Length: %d\r\n", length))
}

func (a *attacker) drip(c *mob.Client) {
	for sending := c.Send(a.appendHead(attackMiB)); sending; {
		sending = c.Send(filler[:1]) && c.Linger(time.Minute)
	}
}

func (a *attacker) stopShort(c *mob.Client) {
	_ = c.Send(a.appendHead(attackMiB), filler[1:]) && c.Linger(time.Hour)
}

func (a *attacker) follow(c *mob.Client) { c.Ask(a.head(http.MethodGet, a.target+"?follow", "")) }

func (a *attacker) followAndFeed(c *mob.Client) {
	if c.Number > 0 {
		a.follow(c)
		return
	}
	for c.Ask(a.appendHead(100), filler[:100]) && c.Pause(100*time.Millisecond) {
	}
}

func (a *attacker) stall(c *mob.Client) {
	_ = c.Send(a.head(http.MethodGet, a.target, "")) && c.Pause(time.Hour)
}

func (a *attacker) list(c *mob.Client) {
	for c.Ask(a.head(http.MethodGet, bucketPath+"?list&limit=10000", "")) {
	}
}

func (a *attacker) sendHeaders(c *mob.Client) {
	_ = c.Send([]byte("GET /v1/status HTTP/1.1\r\nHost: quarry\r\n"), manyHeaders) && c.Linger(time.Hour)
}

func (a *attacker) idle(c *mob.Client) {
	_ = c.Ask([]byte("GET /healthz HTTP/1.1\r\nHost: quarry\r\n\r\n")) && c.Linger(time.Hour)
}

func (a *attacker) floodAppends(c *mob.Client) {
	for request := append(a.appendHead(100), filler[:100]...); c.Ask(request); {
	}
}

func (a *attacker) floodBatches(c *mob.Client) {
	batch := bytes.Repeat([]byte(strings.TrimPrefix(a.target, "/v1/files/")+" 1\n\nx"), 1024)
	for c.Ask(a.head(http.MethodPost, "/v1/appends", fmt.Sprintf("Content-Length: %d\r\n", len(batch))), batch) {
	}
}

func (a *attacker) flipExpiry(c *mob.Client) {
	for turn, going := c.Number, true; going; turn++ {
		life := 28 * time.Second
		if turn%2 == 0 { // Only an expiry beyond all earlier ones makes a shard look at the pieces.
			life = 24*time.Hour + time.Duration(a.flips.Add(1)%500_000)*2*time.Hour
		}
		end := time.Now().Add(life).UTC().Format(time.RFC3339)
		going = c.Ask(a.head(http.MethodPost, a.target+"?expiry", "Quarry-Expires-At: "+end+"\r\n"))
	}
}

func (a *attacker) fetchLayout(c *mob.Client) {
	for c.Ask(a.head(http.MethodGet, a.target+"?layout", "")) {
	}
}

func (a *attacker) put(ctx context.Context, content []byte, headers ...string) error {
	_, err := a.retry(ctx, &wire.Request{Method: http.MethodPut, Path: a.target, Body: content, Headers: headers}, nil)
	return err
}

func makeLog(ctx context.Context, a *attacker) error { return a.put(ctx, filler[:1]) }

func makeLargeFile(ctx context.Context, a *attacker) error {
	return a.put(ctx, bytes.Repeat(filler, 32))
}

func makeManyFiles(ctx context.Context, a *attacker) error {
	return a.fill(ctx, a.Files, func(number int) *archivedLog {
		return &archivedLog{logFile: &logFile{Ledger: ledger.New(0, ledger.MinSize), session: a.session, path: a.path("listed", number)}}
	})
}

// makeLongFile writes single bytes so far apart that no repack can join them.
func makeLongFile(ctx context.Context, a *attacker) error {
	const apart, writers = 2 << 20, 512
	if err := a.put(ctx, nil, "Quarry-TTL: 86400"); err != nil {
		return err
	}
	return each(ctx, a.Pieces, writers, func(ctx context.Context, i int) error {
		if i%(a.Pieces/10+1) == 0 {
			a.Progress("overwriting: %d of %d", i, a.Pieces)
		}
		request := wire.Request{Method: http.MethodPatch, Path: a.target, Query: fmt.Sprint("?offset=", int64(i)*apart), Body: filler[:1]}
		_, err := a.retry(ctx, &request, nil)
		return err
	})
}
