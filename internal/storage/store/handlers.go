package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/storage/slab"
)

func (s *Server) append(ctx context.Context, request *AppendRequest) error {
	id, idErr := request.Id.parse()
	durability, durabilityErr := request.Durability.parse()
	room, roomErr := request.SpaceClass.parse()
	span := slab.Span{Offset: request.Offset, Length: int64(len(request.Frames))}
	if err := errors.Join(idErr, durabilityErr, roomErr, span.Validate()); err != nil {
		return err
	}
	if request.UnlessEmptied && s.Emptied.Load() {
		return ErrClosed
	}
	now := s.rt.Elapsed()
	if s.traffic.noteAppend(now); s.HardDisk {
		s.traffic.users.add(now, ArmTime(seeksForASync, span.Length))
		if room == slab.SpaceStaged {
			s.traffic.stagingUntil.Store(int64(now + useMemory))
		}
	}
	return s.engine.Append(ctx, id, slab.Addition{
		Offset: request.Offset, Frames: request.Frames, Durability: durability, SpaceClass: room, ExpectedBytes: request.ExpectedBytes,
		MayGetGaps: request.MayGetGaps, Repeat: request.Repeat, GrowthBytes: int64(request.GrowthBytes),
	})
}

func (s *Server) read(ctx context.Context, request *ReadRequest) (rpc.Message, error) {
	id, idErr := request.Id.parse()
	total, rangesErr := request.totalBytes()
	if err := errors.Join(idErr, rangesErr); err != nil {
		return nil, err
	}
	if s.HardDisk && rpc.CallerOf(ctx).Role == string(config.Store) { // It reads for a repair.
		if err := s.awaitArmForRepair(ctx, 1, total); err != nil {
			return nil, err
		}
	} else if s.HardDisk {
		s.traffic.users.add(s.rt.Elapsed(), ArmTime(1, total))
	}
	spans := make([]slab.Span, len(request.Offsets))
	for i := range spans {
		spans[i] = slab.Span{Offset: request.Offsets[i], Length: request.Lengths[i]}
	}
	response := &pooledRead{pool: &s.buffers}
	err := within(ctx, s.reads, func() error {
		response.buffer = s.buffers.Get(int(total))
		response.Frames = *response.buffer
		return s.engine.Read(ctx, id, spans, response.Frames)
	})
	if request.Conclusive && !s.speaksForItsDisk() {
		err = ErrFailed
	}
	if err != nil {
		refusal, err := asRefusal(err)
		return &ReadResponse{Refusal: refusal}, err
	}
	if request.Hashed {
		sum := sha256.Sum256(response.Frames)
		response.Frames = sum[:]
	}
	s.ServedBytes.Add(int64(len(response.Frames)))
	return response, nil
}

// pooledRead is a response whose buffer serves another read once it is sent.
type pooledRead struct {
	ReadResponse
	pool   *rpc.BufferPool
	buffer *[]byte
}

func (r *pooledRead) Recycle() { r.pool.Put(r.buffer) }

func (s *Server) seal(ctx context.Context, request *ShapeRequest) error {
	id, shape, err := parseShaped(request.Id, request.Shape)
	if err != nil {
		return err
	}
	if err := s.witness.admit(request.Timeline, id); err != nil {
		return err
	}
	return s.engine.Seal(ctx, id, shape)
}

func (s *Server) verify(ctx context.Context, request *ShapeRequest, pace pacing) error {
	id, shape, err := parseShaped(request.Id, request.Shape)
	if err != nil {
		return err
	}
	err = s.engine.Verify(ctx, id, shape, pace)
	if errors.Is(err, ErrDamaged) {
		s.logger.Warn("a copy failed verification", "file", id.FileName(), "error", err)
	} else if err == nil {
		s.damaged.remove(id)
	}
	return err
}

func (s *Server) delete(ctx context.Context, request *CopyList) error {
	ids, err := request.parse()
	if err != nil {
		return err
	}
	return s.Inventory().Delete(ctx, request.Timeline, ids)
}

func (s *Server) stat(request *CopyList) ([]slab.Info, error) {
	ids, err := request.parse()
	if err != nil {
		return nil, err
	}
	copies := make([]slab.Info, len(ids))
	for i, id := range ids {
		if copies[i], err = s.engine.Stat(id); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

func (s *Server) find(request *FindRequest) ([]slab.Info, error) {
	if len(request.Slabs) > MaxCopies {
		return nil, fmt.Errorf("%d slabs are more than the %d allowed", len(request.Slabs), MaxCopies)
	}
	mayHide := s.engine.MayHide(request.Slabs) // A recount may bring such a copy back, or hide one, at any moment.
	copies, err := s.engine.Find(request.Slabs)
	if request.Conclusive && (mayHide || s.engine.MayHide(request.Slabs) || !s.speaksForItsDisk()) {
		return nil, ErrFailed
	}
	return copies, err
}

// speaksForItsDisk reports whether what the folder lacks is really gone. The roster would learn only later that it may not be.
func (s *Server) speaksForItsDisk() bool {
	return !s.Emptied.Load() && (s.Strayed == nil || !s.Strayed()) && s.engine.InPlace()
}

func (s *Server) list(request *ListRequest) ([]slab.Info, error) {
	limit := int(request.Limit)
	if limit < 0 || limit > MaxCopies {
		return nil, fmt.Errorf("a limit of %d is not between 0 and %d", limit, MaxCopies)
	}
	if limit == 0 {
		limit = MaxCopies
	}
	var after *slab.ID
	if request.After != nil {
		after = &slab.ID{Slab: request.After.Slab, Copy: request.After.Copy}
	}
	return s.engine.List(after, limit)
}
