package meta

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A command to the root group may carry a receipt, which is kept in the very commit
// that carries the command out. Receipts lie beside the roster, which is sent whole,
// under their keys and in a queue by age.
//
// Such a command is refused when it is late, by the rules of catalog/late.go. For
// that, each subject has a record of when the latest request about it began.
const (
	receiptSpace = 'k'
	subjectSpace = 's'
	receiptQueue = 'q'

	rootReceiptLife = catalog.IdempotencyWindow + 2*time.Minute
)

// ErrKeyReused refuses a request, which has changed nothing.
var ErrKeyReused = errors.New("the idempotency key was used before with another body or other headers")

// ChangeRosterOnce commits a command that has a receipt, unless one with that key has taken
// effect before. It returns the roster at that moment, and the receipt of the first
// command to take effect: nil if this one was refused. A command of no kind only asks.
func (c *Client) ChangeRosterOnce(ctx context.Context, command *roster.Command) (*roster.Roster, *roster.Receipt, error) {
	response, repeated, err := c.proposeInTime(ctx, command)
	switch first := response.GetReceipt(); {
	case err != nil:
		return nil, nil, err
	case first == nil && repeated && command.Kind != nil:
		return nil, nil, fmt.Errorf("%w: a change was refused, but an earlier attempt at it may yet be made", ErrUnavailable)
	case first != nil && first.Fingerprint != command.Receipt.Fingerprint:
		return nil, nil, ErrKeyReused
	default:
		return response.Roster, first, nil
	}
}

// proposeInTime is proposeToRoot within the term of the context's request.
func (c *Client) proposeInTime(ctx context.Context, command *roster.Command) (response *Response, repeated bool, err error) {
	term := c.NewTerm(ctx, string(command.Receipt.GetKey()))
	for {
		times := term.Times(roster.RootGroup)
		if term.blind {
			// The root group must be usable although no shard has answered since this process began.
			if times = (Times{}); term.GivenUp() {
				return nil, repeated, ErrTooLate
			}
		}
		command.Deadline, command.BeganAt, command.AwaitedAt = times.Deadline, times.BeganAt, times.AwaitedAt
		response, again, err := c.proposeToRoot(ctx, command)
		if repeated = repeated || again; !IsLate(response.GetLateness()) {
			return response, repeated, err
		}
		if err := term.Reconsider(ctx, &catalog.Result{Outcome: response.Lateness}); err != nil {
			return nil, repeated, err
		}
	}
}

// applyOnce returns the receipt of the first command with this one's key to take effect, or says that it is late.
func (m *rootMachine) applyOnce(w kv.Writer, index uint64, now time.Time, command *roster.Command) (first *roster.Receipt, lateness catalog.Outcome) {
	dropOldReceipts(w, now)
	key := append([]byte{receiptSpace}, command.Receipt.Key...)
	if w.Get(key, func(value []byte) {
		first = &roster.Receipt{}
		if err := first.UnmarshalVT(value); err != nil {
			panic(fmt.Sprintf("meta: a stored receipt is damaged: %v", err))
		}
	}) {
		return first, lateness
	}
	subject := append([]byte{subjectSpace}, command.Subject...)
	latest := beganAt(w, subject)
	if !now.IsZero() && latest > now.UnixNano() {
		latest = 0 // The clocks have been set back.
	}
	switch {
	case command.Deadline != 0 && !now.IsZero() && now.UnixNano() > command.Deadline:
		return nil, catalog.Outcome_OUTCOME_TOO_LATE
	case command.AwaitedAt != 0 && command.AwaitedAt < latest:
		return nil, catalog.Outcome_OUTCOME_SUPERSEDED
	}
	before := m.roster
	if m.roster = before.Apply(command); m.roster == before && !before.Meets(command) {
		return nil, lateness
	}
	now = now.Add(m.stamp.Doubt) // What is kept for a while counts from as late as it may be.
	if command.Subject != "" && command.BeganAt > latest {
		w.Set(subject, binary.BigEndian.AppendUint64(nil, uint64(command.BeganAt)))
		w.Set(append(binary.BigEndian.AppendUint64([]byte{receiptQueue}, index), subjectSpace), dated(now, subject))
	}
	w.Set(key, rpc.Marshal(command.Receipt))
	w.Set(binary.BigEndian.AppendUint64([]byte{receiptQueue}, index), dated(now, key))
	return command.Receipt, lateness
}

// beganAt reads the record of a subject, or returns zero.
func beganAt(r kv.Reader, subject []byte) (unixNanos int64) {
	r.Get(subject, func(value []byte) { unixNanos = int64(binary.BigEndian.Uint64(value)) })
	return unixNanos
}

// dated is a place in the queue: seconds since 1970, or zero, and the key of a receipt or a subject.
func dated(now time.Time, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(max(now.Unix(), 0))), key...)
}

// dropOldReceipts also dates those that were given out while the group could not
// tell the time. Refusing their commands instead would keep a key from being revoked.
func dropOldReceipts(w kv.Writer, now time.Time) {
	if now.IsZero() {
		return
	}
	w.Scan([]byte{receiptQueue}, []byte{receiptQueue + 1}, func(place, value []byte) bool {
		switch issued, key := int64(binary.BigEndian.Uint64(value)), value[8:]; {
		case issued == 0:
			w.Set(place, dated(now, key))
		case now.Sub(time.Unix(issued, 0)) > rootReceiptLife:
			// A subject that has been changed since has another place in the queue.
			if key[0] != subjectSpace || beganAt(w, key) < time.Unix(issued, 0).Add(time.Minute).UnixNano() {
				w.Delete(key)
			}
			w.Delete(place)
		default:
			return false
		}
		return true
	})
}
