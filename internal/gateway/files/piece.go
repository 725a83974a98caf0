package files

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

// piecePatience is how long a piece is repeated. Its receipt lasts twice as long.
const piecePatience = 5 * time.Minute

// Piece is the sender of one piece of a stream, which the gateway repeats in its client's place. Among the writes
// to its name, it counts as having come with its request, so that none makes a later request of the same client look late.
type Piece struct {
	service *Service
	request sender.Sender
	// began and beganAt date the first attempt, by Elapsed and by the shards. Only the latter count a suspension.
	began   time.Duration
	beganAt time.Time
}

// NewPiece begins a piece of a context's request.
func (s *Service) NewPiece(ctx context.Context) *Piece {
	return &Piece{s, sender.From(ctx), s.rt.Elapsed(), s.meta.ShardTime()}
}

// Overdue is how long ago the last attempt should have begun, or zero.
func (p *Piece) Overdue() time.Duration {
	age := p.service.rt.Elapsed() - p.began
	if p.beganAt.UnixNano() != 0 {
		age = max(age, p.service.meta.ShardTime().Sub(p.beganAt))
	}
	return max(age-piecePatience, 0)
}

// Ages gives each attempt a term of its own, but none that could outlast the first one's receipt.
func (p *Piece) Ages() sender.Ages {
	return sender.Ages{Least: p.request.Ages().Least, Most: p.Overdue()}
}

// Left is false, as all that has arrived is stored.
func (*Piece) Left() bool { return false }

// Progress knows no stall.
func (*Piece) Progress() time.Duration { return 0 }
