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
const (
	receiptSpace = 'k'
	receiptQueue = 'q'

	rootReceiptLife = catalog.IdempotencyWindow + 2*time.Minute
)

// ErrKeyReused refuses a request, which has changed nothing.
var ErrKeyReused = errors.New("the idempotency key was used before with another body or other headers")

// ChangeRosterOnce commits a command that has a receipt, unless one with that key has taken
// effect before. It returns the roster at that moment, and the receipt of the first
// command to take effect: nil if this one was refused. A command of no kind only asks.
func (c *Client) ChangeRosterOnce(ctx context.Context, command *roster.Command) (*roster.Roster, *roster.Receipt, error) {
	response, repeated, err := c.proposeToRoot(ctx, command)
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

// applyOnce returns the receipt of the first command with this one's key to take effect.
func (m *rootMachine) applyOnce(w kv.Writer, index uint64, now time.Time, command *roster.Command) (first *roster.Receipt) {
	dropOldReceipts(w, now)
	key := append([]byte{receiptSpace}, command.Receipt.Key...)
	if w.Get(key, func(value []byte) {
		first = &roster.Receipt{}
		if err := first.UnmarshalVT(value); err != nil {
			panic(fmt.Sprintf("meta: a stored receipt is damaged: %v", err))
		}
	}) {
		return first
	}
	before := m.roster
	if m.roster = before.Apply(command); m.roster == before {
		return nil
	}
	w.Set(key, rpc.Marshal(command.Receipt))
	w.Set(binary.BigEndian.AppendUint64([]byte{receiptQueue}, index), dated(now, key))
	return command.Receipt
}

// dated is a place in the queue: seconds since 1970, or zero, and a receipt's key.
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
			w.Delete(key)
			w.Delete(place)
		default:
			return false
		}
		return true
	})
}
