package meta

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A name can change hands faster than a distant gateway gets from its shard to its file's. The leader of the
// name's shard then takes that step for the gateway. It needs one round trip among the meta nodes, and a rename several.

// Among several publishers a name is unlocked only for moments. So the leader looks again and again for a while.
const followFor, followPause = attemptTimeout / 5, 2 * time.Millisecond

func (s *Server) askAndFollow(ctx context.Context, request *AskRequest) (*Response, error) {
	if len(request.Queries) != 1 || !request.Queries[0].GetFileQuery().GetFollows() {
		return s.ask(ctx, request)
	}
	return s.repeatWhileLost(ctx, func() (*Response, error) {
		response, err := s.ask(ctx, request)
		if err != nil {
			return response, err
		}
		return s.followPointer(ctx, request.Queries[0].GetFileQuery(), response, askOnRoute, func(shard uint32, query *catalog.FileQuery) rpc.Message {
			return &AskRequest{Shard: shard, Queries: []*catalog.Query{query.Query()}, Long: true, Call: s.client.newCall()}
		}), nil
	})
}

func (s *Server) scanAndFollow(ctx context.Context, request *ScanRequest) (*Response, error) {
	if request.Scan != 0 || !request.FileQuery.GetFollows() {
		return s.scan(ctx, request)
	}
	return s.repeatWhileLost(ctx, func() (*Response, error) {
		response, err := s.scan(ctx, request)
		if err != nil {
			return response, err
		}
		return s.followPointer(ctx, request.FileQuery, response, scanOnRoute, func(shard uint32, query *catalog.FileQuery) rpc.Message {
			return &ScanRequest{Shard: shard, FileQuery: query, Key: request.Key, Call: s.client.newCall()}
		}), nil
	})
}

func (s *Server) repeatWhileLost(ctx context.Context, look func() (*Response, error)) (*Response, error) {
	backoff := task.Backoff{First: followPause, Longest: 8 * followPause}
	for deadline := s.rt.Elapsed() + followFor; ; {
		response, err := look()
		if err != nil || len(response.Answers) != 1 {
			return response, err
		}
		outcome := response.Answers[0].Outcome()
		lost := outcome == catalog.Outcome_OUTCOME_BLOCKED || outcome == catalog.Outcome_OUTCOME_RETIRED
		if !lost || s.rt.Elapsed() > deadline || !backoff.Sleep(ctx, s.rt) {
			return response, nil
		}
	}
}

// followPointer returns the response of the shard to which another points, if the query asks for that. If that shard is silent, the gateway goes there itself.
func (s *Server) followPointer(ctx context.Context, query *catalog.FileQuery, first *Response, route rpc.Route, request func(uint32, *catalog.FileQuery) rpc.Message) *Response {
	if first.Answers[0].Outcome() != catalog.Outcome_OUTCOME_ELSEWHERE {
		return first
	}
	ctx, cancel := s.rt.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	pointer := first.Answers[0].Result.Pointer
	shard := entry.ShardOf(pointer.File)
	second, _, err := s.client.call(ctx, shard, route, request(shard, queryAt(pointer, query)), attemptTimeout)
	if err != nil || len(second.Answers) != 1 || second.Answers[0].Result == nil {
		return first
	}
	second.Answers[0].Result.Pointer, second.Answers[0].Result.EarlierReads = pointer, first.Answers[0].Result.EarlierReads
	return second
}

// queryAt returns a query about a name as it is put to the shard of its file.
func queryAt(pointer *catalog.Pointer, query *catalog.FileQuery) *catalog.FileQuery {
	query = query.CloneVT()
	query.Follows, query.Target.Pointer = false, pointer
	return query
}
