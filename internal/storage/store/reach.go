package store

import (
	"context"
	"time"
)

// PingTimeout is how long a store may take to answer a Ping.
const PingTimeout = 3 * time.Second

// Ping reports whether a store answers a question for which it needs its disk.
func (c Client) Ping(ctx context.Context, address string) bool {
	_, err := c.Stat(ctx, address, []*CopyID{{}})
	return err == nil
}

// Reach has one store Ping another. With an error, nothing is known about the other.
func (c Client) Reach(ctx context.Context, address, other string) (answered bool, err error) {
	var response ReachResponse
	if err := c.Network.Call(ctx, address, reachRoute, &ReachRequest{Address: other}, &response); err != nil {
		return false, err
	}
	return response.Answered, nil
}

func (s *Server) reach(ctx context.Context, request *ReachRequest) (*ReachResponse, error) {
	ctx, cancel := s.rt.WithTimeout(ctx, PingTimeout)
	defer cancel()
	return &ReachResponse{Answered: s.peers.Ping(ctx, request.Address)}, nil
}
