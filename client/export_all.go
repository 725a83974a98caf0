package client

import (
	"context"
	"errors"
	"io"
	"time"
)

// ExportAll is [Client.Export] that asks again for the rest if an answer breaks off, until it has got to no further file
// for [Options.RetryFor]. It calls take again for a file whose bytes broke off.
func (c *Client) ExportAll(ctx context.Context, wanted []Wanted, take func(*Exported, io.Reader) error) error {
	retries := c.newBackoff()
	defer retries.end()
	retries.firstFailure = time.Now() // A request that gets no answer at all has had its repeats.
	for begun, done := 0, 0; ; {
		before := begun
		err := c.Export(ctx, wanted[done:], func(file *Exported, content io.Reader) error {
			begun = done + 1
			err := take(file, content)
			if err == nil {
				_, err = io.Copy(io.Discard, content)
			}
			if err == nil {
				done++
			}
			return err
		})
		if _, refused := errors.AsType[*Error](err); refused || !errors.Is(err, ErrUnavailable) {
			return err
		} else if begun > before {
			retries.firstFailure = time.Now()
		}
		if retries.wait(ctx, err) != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}
