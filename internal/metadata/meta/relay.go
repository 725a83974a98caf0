package meta

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Heartbeats are spread over the meta nodes, and each relays its share to the root
// group's leader in a few batches a second. A relay answers only with the leader's
// answer. So a node knows that the leader has heard it, or else tells the leader itself,
// and no fault of a relay can look like the death of its nodes.
const (
	relayPace = 200 * time.Millisecond
	// heartbeatTimeout is all that a silent relay, or a silent replica, can add to the time between two heartbeats.
	heartbeatTimeout = 700 * time.Millisecond
	maxRelayed       = 16 << 10

	// Asserts that a node which waited in vain has time to find the leader, past two silent replicas of five.
	_ = uint(silentChecks*heartbeatPause*3/4 - heartbeatPause - 3*heartbeatTimeout)
)

var relayLimits = task.BatchLimits{
	Workers: 1, BatchWeight: maxRelayed, QueueWeight: maxRelayed, Pace: func(int) time.Duration { return relayPace },
}

// heartbeatThroughRelay reports whether the root group's leader has heard the heartbeat and answered.
func (c *Client) heartbeatThroughRelay(ctx context.Context, account *roster.Node) bool {
	known := c.Roster()
	metas := known.WithRole(config.Meta)
	relay := metas[account.Id%uint64(len(metas))]
	// Meta nodes are few, and their heartbeats also tell each other of new addresses.
	return account.Role != string(config.Meta) && !relay.Down && known.Reflects(account) && c.heartbeatThrough(ctx, relay.Target(), account)
}

// keepHeartbeatingAround sleeps while the node is in touch with the leader.
func (c *Client) keepHeartbeatingAround(ctx context.Context, describe func() *roster.Node) {
	task.Every(ctx, c.rt, heartbeatPause, func() {
		for c.InTouch() && ctx.Err() == nil {
			// Most failures are over at once. And all nodes miss a dead leader together, but should not call the replicas together.
			if c.rt.Wait(ctx, c.rootMissed, task.Forever) {
				task.Sleep(ctx, c.rt, task.Jitter(c.rt, heartbeatPause-heartbeatPause/4))
			}
		}
		c.heartbeatAround(ctx, describe)
	})
}

// heartbeatAround serves a node that cannot reach the leader. A leader hears most of its replicas.
func (c *Client) heartbeatAround(ctx context.Context, describe func() *roster.Node) {
	if missedFor := c.missedFor(roster.RootGroup); missedFor == 0 || missedFor > retryTimeout {
		return // After that long, there is more likely no leader.
	}
	known, account := c.Roster(), describe()
	replicas := known.Groups[roster.RootGroup].Holders()
	task.Each(c.rt, len(replicas), len(replicas), func(i int) { c.heartbeatThrough(ctx, c.address(replicas[i]), account) })
}

func (c *Client) heartbeatThrough(ctx context.Context, relay string, account *roster.Node) bool {
	known := c.Roster()
	ctx, cancel := c.rt.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	response := &Response{}
	err := c.network.Call(ctx, relay, relayRoute, &RosterRequest{Version: known.Version, Alive: []uint64{account.Id}}, response)
	if err != nil || response.Status != Status_STATUS_ANSWERED || !response.completeRoster(known) {
		return false
	}
	c.adopt(response.Roster)
	c.giveUpIfLost(ctx, known, response)
	c.groups[roster.RootGroup].leader.Store(response.Leader)
	c.groups[roster.RootGroup].missedAt.Store(0)
	return true
}

// relayedHeartbeat waits for the leader's answer to its batch.
type relayedHeartbeat struct {
	request  *RosterRequest
	done     chan struct{}
	response *Response
	err      error
}

func (s *Server) relay(ctx context.Context, request *RosterRequest) (*Response, error) {
	heartbeat := &relayedHeartbeat{request: request, done: make(chan struct{})}
	if !s.relayed.Add(heartbeat, 1) || !s.rt.Wait(ctx, heartbeat.done, heartbeatTimeout) {
		return nil, ErrUnavailable
	}
	if heartbeat.err != nil {
		return nil, heartbeat.err
	}
	response := &Response{Leader: s.client.groups[roster.RootGroup].leader.Load()}
	response.RosterVersion = heartbeat.response.RosterVersion
	if heartbeat.response.Roster.GetVersion() > request.Version {
		response.Roster, response.UnchangedNodes = heartbeat.response.Roster, heartbeat.response.UnchangedNodes
	}
	return response, nil
}

// passOn asks for the roster delta since the oldest of the senders' versions, which brings all of them up to date.
func (s *Server) passOn(_ int, heartbeats []*relayedHeartbeat) {
	request := &RosterRequest{Version: heartbeats[0].request.Version}
	for _, heartbeat := range heartbeats {
		request.Version, request.Alive = min(request.Version, heartbeat.request.Version), append(request.Alive, heartbeat.request.Alive...)
	}
	ctx, cancel := s.rt.WithTimeout(context.Background(), heartbeatTimeout)
	defer cancel()
	response, _, err := s.client.call(ctx, roster.RootGroup, rosterRoute, request, attemptTimeout)
	for _, heartbeat := range heartbeats {
		heartbeat.response, heartbeat.err = response, err
		close(heartbeat.done)
	}
}
