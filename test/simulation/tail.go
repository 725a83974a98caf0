package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const logName = "default/log"

// tailLog is, in some seeds, the archive's own job: producers append to one
// file, far past the point of an urgent repack, while a reader follows it.
func (l *load) tailLog() {
	if !l.world.Chance(0.15) {
		return
	}
	const producers = 8
	l.leftovers = append(l.leftovers, logName)
	lines, producing := map[int64][]byte{}, producers
	var followed []byte
	task.Each(l.director, producers+1, producers+1, func(i int) {
		if i < producers {
			l.produce(i, lines)
			producing--
			return
		}
		for producing > 0 || len(followed) < totalLength(lines) {
			followed = append(followed, l.follow(int64(len(followed)))...)
		}
	})
	if err := checkFollowed(lines, followed); err != nil {
		l.world.Fail(err)
	}
	l.record.exercised["request: followed append"] += len(lines)
}

func (l *load) produce(producer int, lines map[int64][]byte) {
	for count := 0; l.world.Elapsed() < l.end; count++ {
		if count%3 == 0 {
			l.sleepIntoBurst()
		}
		key := strconv.Itoa(producer) + "/" + strconv.Itoa(count)
		o := &operation{kind: kindChange, data: []byte(key + "\n"), request: files.Request{Name: logName, IdempotencyKey: key}}
		a := l.retry(o)
		if a.err != nil || lines[a.info.Offset] != nil {
			l.world.Fail(fmt.Errorf("append %s got another's place, or none: {%v} %w", key, a.info, a.err))
			return
		}
		lines[a.info.Offset] = o.data
	}
}

// follow returns what one gateway streams in a few seconds.
func (l *load) follow(from int64) []byte {
	l.sleepBetween(0, time.Second)
	streamed, _ := ask(l.anyGateway(), 20*time.Second, func(ctx context.Context, g *node.Gateway) ([]byte, error) {
		ctx, cancel := g.Runtime.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		var streamed bytes.Buffer
		_, err := g.Files.Follow(ctx, logName, from, func(*catalog.Info) error { return nil }, &streamed)
		return streamed.Bytes(), err
	})
	return streamed
}

func totalLength(lines map[int64][]byte) (length int) {
	for _, line := range lines {
		length += len(line)
	}
	return length
}

// checkFollowed wants each append exactly once, where it was said to land.
func checkFollowed(lines map[int64][]byte, followed []byte) error {
	if len(followed) != totalLength(lines) {
		return errors.New("the follower got more than was appended")
	}
	for offset := 0; offset < len(followed); {
		line := lines[int64(offset)]
		if line == nil || !bytes.HasPrefix(followed[offset:], line) {
			return fmt.Errorf("the follower got other bytes than %q at offset %d", line, offset)
		}
		offset += len(line)
	}
	return nil
}
