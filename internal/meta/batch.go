package meta

import (
	"context"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/rpc"
	"fernhill.example/quarry/internal/task"
)

// Concurrent commands to a shard share one log entry. A command weighs its bytes.
var commandBatches = task.BatchLimits{Workers: 3, BatchWeight: 256 << 10, QueueWeight: 4 << 20}

// Reply is what became of some commands or queries.
type Reply[T any] struct {
	Each []T
	// Uncertain is set if an attempt got no answer and may yet be applied. Neither
	// an error nor a refusal then proves that nothing changes.
	Uncertain bool
	Err       error
}

func (c *Client) sendCommands(shard uint32, commands []*catalog.Command) Reply[*catalog.Result] {
	leader, began := &c.groups[shard].leader, c.rt.Elapsed()
	request := &ProposeRequest{
		Group: shard, Command: rpc.Marshal(&catalog.Batch{Commands: commands}), Commands: uint32(len(commands)),
		Late: c.lateness.takeComplaints(leader.Load()), Call: c.newCall(), Essential: essential(commands),
	}
	response, repeated, err := c.call(context.Background(), shard, proposeRoute, request, attemptTimeout)
	if now := c.rt.Elapsed(); err == nil {
		c.lateness.note(leader.Load(), now-began, now)
	}
	return Reply[*catalog.Result]{response.GetResults(), repeated, err}
}

// essential reports whether commands renew a lease or record a new slab. Those are few, and
// all reads and writes rest on them. So they have a queue of their own, and are never shed.
func essential(commands []*catalog.Command) bool {
	return len(commands) > 0 && (commands[0].GetRenew() != nil || commands[0].GetCreateSlab() != nil)
}

// Submit applies commands in one log entry, at least once. It does not block, and
// calls done, which must not either, once and in bounded time.
func (c *Client) Submit(ctx context.Context, shard uint32, commands []*catalog.Command, done func(Reply[*catalog.Result])) {
	weight := 0
	for _, command := range commands {
		weight += command.SizeVT()
	}
	q := c.groups[shard].commands
	if essential(commands) {
		q = c.groups[shard].essentials
	}
	q.add(ctx, commands, weight, done)
}

// await waits for the reply to whatever submit submits.
func await[T any](ctx context.Context, c *Client, shard uint32, submit func(done func(Reply[T]))) Reply[T] {
	var reply Reply[T]
	replied := make(chan struct{})
	submit(func(r Reply[T]) {
		reply = r
		close(replied)
	})
	if !c.rt.Wait(ctx, replied, task.Forever) {
		return Reply[T]{Uncertain: true, Err: unavailable(shard)}
	}
	return reply
}

// Commit is Submit that waits.
func (c *Client) Commit(ctx context.Context, shard uint32, commands ...*catalog.Command) Reply[*catalog.Result] {
	if len(commands) == 0 {
		return Reply[*catalog.Result]{}
	}
	return await(ctx, c, shard, func(done func(Reply[*catalog.Result])) { c.Submit(ctx, shard, commands, done) })
}

// One returns the reply to a single request.
func (r Reply[T]) One() (only T, err error) {
	if r.Err != nil {
		return only, r.Err
	}
	return r.Each[0], nil
}

// Do applies a command, at least once.
func (c *Client) Do(ctx context.Context, shard uint32, command *catalog.Command) (*catalog.Result, error) {
	return c.Commit(ctx, shard, command).One()
}

// DoAll applies commands in one log entry, at least once.
func (c *Client) DoAll(ctx context.Context, shard uint32, commands []*catalog.Command) ([]*catalog.Result, error) {
	reply := c.Commit(ctx, shard, commands...)
	return reply.Each, reply.Err
}

// DoEverywhere applies a command in every shard, at least once.
func (c *Client) DoEverywhere(ctx context.Context, command *catalog.Command) error {
	return c.EachShard(func(shard uint32) error {
		_, err := c.Do(ctx, shard, command)
		return err
	})
}
