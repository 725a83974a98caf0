package meta

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
)

// A leader checks the time with its followers before it stamps a user's change (see package commit). A notice
// lets it do so while the change's bytes are being stored. One that is lost, or reaches another node, only costs that round.

// Notice names a call of Announce. A client's later notices have higher numbers. Zero is none.
type Notice uint64

// Announce tells some shards' leaders that commands will follow, whose requests have all come already. It does not block.
// The grid is zero unless the call comes on a beat of one.
func (c *Client) Announce(shards []uint32, grid time.Duration) Notice {
	c.notices.CompareAndSwap(0, c.rt.Random()>>1|1)
	number := c.notices.Add(1)
	var nodes []uint64
	var requests []*NoticeRequest
	for _, shard := range shards {
		node := c.choose(shard, 0)
		at := slices.Index(nodes, node)
		if at < 0 {
			at, nodes, requests = len(nodes), append(nodes, node), append(requests, &NoticeRequest{Number: number, GridMicros: uint32(grid.Microseconds())})
		}
		requests[at].Shards = append(requests[at].Shards, shard)
	}
	for i, node := range nodes {
		_ = c.network.Send(c.address(node), noticeRoute, requests[i])
	}
	return Notice(number)
}

// NextNotice returns a number that only later calls of Announce reach.
func (c *Client) NextNotice() Notice { return Notice(c.notices.Load() + 1) }

// covering returns the number that covers two sets of requests: the later one, or none if either has none.
func covering[T ~uint64](a, b T) T {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

func (s *Server) hearNotice(_ context.Context, encoded []byte) (rpc.Message, error) {
	var request NoticeRequest
	if err := request.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode %s: %w", noticeRoute.Name, err)
	}
	shards := slices.DeleteFunc(request.Shards[:min(len(request.Shards), entry.MaxShards)], func(shard uint32) bool { return shard > entry.MaxShards })
	s.rounds.Announce(request.Number, shards, time.Duration(request.GridMicros)*time.Microsecond)
	return nil, nil
}
