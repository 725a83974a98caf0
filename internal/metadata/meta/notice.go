package meta

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
)

// A leader checks the time with its followers before it stamps a user's change (see raftgroup.Host.CheckTime). A notice
// lets it do so while the change's bytes are being stored. One that is lost, or reaches another node, only costs that round.

// noticeLife bounds how far a check may lie before its stamp.
const noticeLife = 100 * time.Millisecond

// Notice names a call of Announce. A client's later notices have higher numbers. Zero is none.
type Notice uint64

// Announce tells some shards' leaders that commands will follow, whose requests have all come already. It does not block.
func (c *Client) Announce(shards []uint32) Notice {
	c.notices.CompareAndSwap(0, c.rt.Random()>>1|1)
	number := c.notices.Add(1)
	var nodes []uint64
	var requests []*NoticeRequest
	for _, shard := range shards {
		node := c.choose(shard, 0)
		at := slices.Index(nodes, node)
		if at < 0 {
			at, nodes, requests = len(nodes), append(nodes, node), append(requests, &NoticeRequest{Number: number})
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

// notices are the recent ones that a meta node has had. Two that share a place cost one of them its check.
type notices struct {
	mu     sync.Mutex
	recent [4096]heardNotice
}

type heardNotice struct {
	number, check uint64
	at            time.Duration
}

func (s *Server) hearNotice(_ context.Context, encoded []byte) (rpc.Message, error) {
	var request NoticeRequest
	if err := request.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode %s: %w", noticeRoute.Name, err)
	}
	heard := heardNotice{request.Number, s.host.CheckTime(request.Shards[:min(len(request.Shards), entry.MaxShards)]), s.rt.Elapsed()}
	s.notices.mu.Lock()
	defer s.notices.mu.Unlock()
	s.notices.recent[heard.number%uint64(len(s.notices.recent))] = heard
	return nil, nil
}

// checkFor returns the time check that a notice began, or zero.
func (n *notices) checkFor(number uint64, now time.Duration) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if heard := n.recent[number%uint64(len(n.recent))]; number != 0 && heard.number == number && now-heard.at <= noticeLife {
		return heard.check
	}
	return 0
}
