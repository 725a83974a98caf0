package meta

import (
	"context"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Heartbeat tells the root group about this node, and keeps the client's roster
// fresh, until ctx ends.
func (c *Client) Heartbeat(ctx context.Context, describe func() *roster.Node) {
	heartbeat := func() {
		// Only the leader can record a change, such as that the node is not down after all.
		if account := describe(); !c.heartbeatThroughRelay(ctx, account) || !c.Roster().Reflects(account) {
			_ = c.fetchRoster(ctx, account) // The next heartbeat is the retry.
		}
	}
	task.All(c.rt,
		func() { task.Every(ctx, c.rt, heartbeatPause, heartbeat) },
		func() { c.keepHeartbeatingAround(ctx, describe) })
}

// RefreshRoster returns a roster that has every change made before the call.
func (c *Client) RefreshRoster(ctx context.Context) (*roster.Roster, error) {
	return c.RefreshRosterFor(ctx, flow.Operator)
}

// RefreshNodes is RefreshRoster for listing and adding nodes, which must work while the panel is down. It
// cannot tell whether the meta machines have gone back, so nothing may be allowed or removed on its word.
func (c *Client) RefreshNodes(ctx context.Context) (*roster.Roster, error) {
	response, _, err := c.call(ctx, roster.RootGroup, rosterRoute, &RosterRequest{WithoutPanel: true}, attemptTimeout)
	c.adopt(response.wholeRoster())
	return c.Roster(), err
}

// refreshesAtOnce is for access keys. The operator and the node itself have as many turns more.
const refreshesAtOnce = 64

// RefreshRosterFor is RefreshRoster for an access key's request. Those take turns,
// since each may be answered with a copy of all buckets, rules and keys.
func (c *Client) RefreshRosterFor(ctx context.Context, key flow.Key) (*roster.Roster, error) {
	turn, err := c.refreshes.Acquire(ctx, key, 1)
	if err != nil {
		return c.Roster(), unavailable(roster.RootGroup)
	}
	defer turn.Release()
	err = c.fetchRoster(ctx, nil)
	return c.Roster(), err
}

func (c *Client) fetchRoster(ctx context.Context, node *roster.Node) error {
	known, timeout := c.Roster(), attemptTimeout
	if node != nil && known.Reflects(node) { // The leader has nothing to commit.
		timeout = heartbeatTimeout
	}
	response, _, err := c.call(ctx, roster.RootGroup, rosterRoute, &RosterRequest{Version: known.Version, Node: node}, timeout)
	if !response.completeRoster(known) {
		response, _, err = c.call(ctx, roster.RootGroup, rosterRoute, &RosterRequest{Node: node}, attemptTimeout)
	}
	if c.adopt(response.wholeRoster()); err == nil {
		c.giveUpIfLost(ctx, known, response)
		c.informedOnce.Do(func() { close(c.informed) })
	}
	return err
}

// isRoutineHeartbeat reports whether a request only says that a node is as it was. Nobody waits for
// its answer, and during an election in the root group every node of the cluster repeats one.
func (c *Client) isRoutineHeartbeat(request rpc.Message) bool {
	heartbeat, _ := request.(*RosterRequest)
	return heartbeat.GetNode() != nil && c.Roster().Reflects(heartbeat.Node)
}

// ChangeRoster commits a command to the root group, and returns the roster after it.
func (c *Client) ChangeRoster(ctx context.Context, command *roster.Command) (*roster.Roster, error) {
	_, _, err := c.proposeToRoot(ctx, command)
	return c.Roster(), err
}

func (c *Client) proposeToRoot(ctx context.Context, command *roster.Command) (response *Response, repeated bool, err error) {
	turn, err := c.refreshes.Acquire(ctx, flow.Operator, 1) // Its answer has the roster too.
	if err != nil {
		return nil, false, unavailable(roster.RootGroup)
	}
	defer turn.Release()
	request := &ProposeRequest{Group: roster.RootGroup, Command: rpc.Marshal(command)}
	response, repeated, err = c.call(ctx, roster.RootGroup, proposeRoute, request, attemptTimeout)
	c.adopt(response.wholeRoster())
	return response, repeated, err
}

// roster takes heartbeats, and answers with a roster delta.
func (s *Server) roster(ctx context.Context, request *RosterRequest) (*Response, error) {
	if request.MaybeLost {
		return s.replaceLostRoster(ctx, request)
	}
	s.relocations.hear(request.Node, s.client.Roster())
	s.unlisted.hear(request.Node, s.client.Roster())
	var view *raftgroup.View
	var err error
	if request.WithoutPanel {
		view, err = s.host.Read(ctx, roster.RootGroup)
	} else if request.Node == nil && len(request.Alive) == 0 {
		view, err = s.readWitnessed(ctx, roster.RootGroup)
	} else {
		view, err = s.host.Peek(roster.RootGroup)
	}
	if err != nil {
		return nil, err
	}
	defer view.Close()
	s.detector.heard(request.Alive...)
	if node := request.Node; node != nil && s.applied.Load().ConflictingNode(node) == nil {
		if s.detector.heard(node.Id); !s.applied.Load().Reflects(node) {
			if err := s.record(ctx, node); err != nil {
				return nil, err
			}
		}
	}
	current, err := s.rosterFor(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &Response{}
	if current != nil && current.Version > request.Version {
		response = current.since(request.Version)
	}
	response.RosterVersion = s.applied.Load().Version
	return response, nil
}
