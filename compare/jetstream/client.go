package jetstream

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/nats-io/nats.go/jetstream"

	"fernhill.example/quarry/compare/load"
)

// readAheadBytes bounds what a server sends to a reader at once.
const readAheadBytes = 8 << 20

type cluster struct {
	streams []stream
	// lastID numbers the messages, so that the servers would drop a repeat, as Quarry does.
	lastID atomic.Uint64
}

// A stream has a connection of its own.
type stream struct {
	name string
	api  jetstream.JetStream
}

func (c *cluster) locate(file int) (s stream, subject string) {
	s = c.streams[file%len(c.streams)]
	return s, fmt.Sprint(s.name, ".", file)
}

func (c *cluster) Append(file int, data []byte, done func(error)) {
	s, subject := c.locate(file)
	answer, err := s.api.PublishAsync(subject, data, jetstream.WithMsgID(strconv.FormatUint(c.lastID.Add(1), 10)))
	if err != nil {
		done(err)
		return
	}
	go func() {
		select {
		case <-answer.Ok():
			done(nil)
		case err := <-answer.Err():
			done(err)
		}
	}()
}

// InOrder needs nothing more than Append, because one connection keeps its messages in order.
func (c *cluster) InOrder(file, _ int) load.AppendFunc {
	return func(data []byte, done func(error)) { c.Append(file, data, done) }
}

func (c *cluster) Read(ctx context.Context, file int) (content []byte, err error) {
	s, subject := c.locate(file)
	consumer, err := s.api.OrderedConsumer(ctx, s.name, jetstream.OrderedConsumerConfig{FilterSubjects: []string{subject}})
	if err != nil {
		return nil, err
	}
	messages, err := consumer.Messages(jetstream.PullMaxBytes(readAheadBytes))
	if err != nil {
		return nil, err
	}
	defer messages.Stop()
	for {
		message, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return nil, err
		}
		content = append(content, message.Data()...)
		if about, err := message.Metadata(); err != nil || about.NumPending == 0 {
			return content, err
		}
	}
}

func (c *cluster) Close() {
	for _, s := range c.streams {
		s.api.Conn().Close()
	}
}
