package meta

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A command to the root group may carry a receipt, which is kept in the very commit
// that carries the command out. Receipts lie beside the roster, which is sent whole,
// under their keys and in a queue by age.
//
// Such a command is refused when it is late, by the rules of catalog/late.go. For
// that, each subject has a record of when the latest request about it began.
//
// Those times are the shards', which a gateway may not have heard, and which may have been set back. So the
// record also has the log index of that request, and a command is refused unless it names that index or
// a later one. Its gateway learns it from the refusal or an earlier answer, and may use it as catalog/late.go lays out.
// It need not name the commands that its own process has taken, if they all began earlier by that one's clock.
// A command that newer ones keep superseding sets a barrier on its subject for a while, as in catalog/barriers.go.
const (
	receiptSpace = 'k'
	subjectSpace = 's'
	receiptQueue = 'q'
	// forgottenKey has the log index of the last command whose records have been dropped.
	forgottenKey = 'f'

	rootReceiptLife = catalog.IdempotencyWindow + 2*time.Minute
	// BarrierPause is the time between the tries of a command that waits for a barrier.
	BarrierPause = 100 * time.Millisecond
)

// ErrKeyReused refuses a request, which has changed nothing.
var ErrKeyReused = errors.New("the idempotency key was used before with another body or other headers")

// ErrUnmet refuses a command that has a refusal key. No attempt with that key has changed anything, or will.
var ErrUnmet = errors.New("the bucket's rules are not those that the request names")

type auditedSince struct{}

// Audited returns the context of a request that has a line in an audit trail.
func Audited(ctx context.Context, trail *entry.AuditTrail) context.Context {
	return context.WithValue(ctx, auditedSince{}, trail.Since)
}

// ChangeRosterOnce commits a command that has a receipt, unless one with that key has taken
// effect before. It returns the roster at that moment, and the receipt of the first
// command to take effect: nil if this one was refused. A command of no kind only asks.
func (c *Client) ChangeRosterOnce(ctx context.Context, command *roster.Command) (*roster.Roster, *roster.Receipt, error) {
	command.AuditedSince, _ = ctx.Value(auditedSince{}).(uint64)
	response, repeated, err := c.proposeInTime(ctx, command)
	switch first := response.GetReceipt(); {
	case err != nil:
		return nil, nil, err
	case response.Unmet:
		return nil, nil, ErrUnmet
	case response.Lateness == catalog.Outcome_OUTCOME_UNAUDITED:
		return nil, nil, fmt.Errorf("%w: the audit trail was turned on or moved meanwhile, so send the request again", ErrUnavailable)
	case first == nil && repeated && command.Kind != nil:
		return nil, nil, fmt.Errorf("%w: a change was refused, but an earlier attempt at it may yet be made", ErrUnavailable)
	case first != nil && first.Fingerprint != command.Receipt.Fingerprint:
		return nil, nil, ErrKeyReused
	default:
		return response.Roster, first, nil
	}
}

// rootAnswer says that the root group's log had reached an index by a moment of Elapsed. Later requests may name that index at once.
type rootAnswer struct {
	index   uint64
	heardAt time.Duration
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
		p, refused := term.passes[roster.RootGroup]
		if last := c.lastRootAnswer.Load(); !refused && last != nil && last.heardAt <= term.awaited {
			p.mark = int64(last.index)
		}
		command.Age, command.AfterIndex, command.GraceFrom, command.GraceUntil = term.age(), uint64(p.mark), p.stamp, p.stamp+int64(p.grace)
		command.Process, command.Began, command.Awaited = c.process.Load(), int64(term.began), int64(term.awaited)
		response, again, err := c.proposeToRoot(ctx, command)
		c.lastRootAnswer.Store(&rootAnswer{response.GetCommitted().GetIndex(), c.rt.Elapsed()})
		if repeated = repeated || again; response.GetLateness() == catalog.Outcome_OUTCOME_BUSY {
			if !task.Sleep(ctx, c.rt, BarrierPause) {
				return nil, repeated, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
			}
			continue
		}
		if !IsLate(response.GetLateness()) {
			return response, repeated, err
		}
		if err := term.Reconsider(ctx, &catalog.Result{Outcome: response.Lateness, Rival: response.Rival}); err != nil {
			return nil, repeated, err
		}
	}
}

// applyOnce answers with the receipt of the first command with this one's key to take effect, or says that it is late.
func (m *rootMachine) applyOnce(w kv.Writer, index uint64, now time.Time, command *roster.Command, response *Response) {
	dropOldReceipts(w, now)
	key := append([]byte{receiptSpace}, command.Receipt.Key...)
	if w.Get(key, func(value []byte) {
		response.Receipt = &roster.Receipt{}
		if err := response.Receipt.UnmarshalVT(value); err != nil {
			panic(fmt.Sprintf("meta: a stored receipt is damaged: %v", err))
		}
	}) {
		return
	}
	refusalKey := append([]byte{receiptSpace}, command.RefusalKey...)
	if response.Unmet = len(command.RefusalKey) > 0 && w.Get(refusalKey, func([]byte) {}); response.Unmet {
		return
	}
	subject := append([]byte{subjectSpace}, command.Subject...)
	last := loadSubject(w, subject)
	if !now.IsZero() && last.beganAt > now.UnixNano() {
		last.beganAt = 0 // The clocks have been set back.
	}
	switch rival := m.rivalOf(w, index, now, command, last.rivalsOf(command)); {
	case m.roster.LacksAuditLine(command):
		response.Lateness = catalog.Outcome_OUTCOME_UNAUDITED
		return
	case command.Deadline != 0 && !now.IsZero() && now.UnixNano() > command.Deadline:
		response.Lateness = catalog.Outcome_OUTCOME_TOO_LATE
		return
	case command.AwaitedAt != 0 && command.AwaitedAt < max(last.beganAt, refusedAt(w, command, now)):
		response.Lateness = catalog.Outcome_OUTCOME_SUPERSEDED
		return
	case last.holdsOff(now, command):
		response.Lateness = catalog.Outcome_OUTCOME_BUSY
		return
	case rival != nil:
		if m.inGrace(command) { // It was in time, so a newer command has got ahead of it.
			w.Set(subject, last.withBarrier(now, 2*(command.GraceUntil-command.GraceFrom)).encode())
		}
		response.Lateness, response.Rival = catalog.Outcome_OUTCOME_SUPERSEDED, rival
		return
	}
	before, put := m.roster, command.GetPutBucket()
	issued := now.Add(m.stamp.Doubt) // What is kept for a while counts from as late as it may be.
	if response.Unmet = len(command.RefusalKey) > 0 && !before.RulesMatch(put.GetBucket(), put.GetMatch()); response.Unmet {
		keepReceipt(w, index, issued, refusalKey, command.Receipt)
		return
	}
	if m.roster = before.Apply(command); m.roster == before && !before.Meets(command) {
		m.noteRefused(w, index, issued, command)
		return
	}
	if command.Subject != "" {
		next := last.withProcessOf(command)
		next.beganAt, next.latest = max(last.beganAt, command.BeganAt), latest{index: index}
		if !now.IsZero() {
			next.ownBeganAt = max(last.ownBeganAt, issued.UnixNano()-command.Age)
		}
		w.Set(subject, next.encode())
		w.Set(append(binary.BigEndian.AppendUint64([]byte{receiptQueue}, index), subjectSpace), dated(issued, subject))
	}
	keepReceipt(w, index, issued, key, command.Receipt)
	response.Receipt = command.Receipt
}

// refusalsOf is a subject of a key's own. Its record has the latest attempt that was refused, which supersedes the earlier ones.
func refusalsOf(command *roster.Command) []byte {
	return append([]byte{subjectSpace, 0}, command.Receipt.Key...)
}

// refusedAt is when that attempt began, or zero if there was none or the clocks have been set back since.
func refusedAt(r kv.Reader, command *roster.Command, now time.Time) int64 {
	if beganAt := loadSubject(r, refusalsOf(command)).beganAt; beganAt <= now.UnixNano() {
		return beganAt
	}
	return 0
}

func (m *rootMachine) noteRefused(w kv.Writer, index uint64, issued time.Time, command *roster.Command) {
	if !m.roster.Allows(protocol.RefusedRepeats) || command.BeganAt == 0 {
		return
	}
	subject := refusalsOf(command)
	w.Set(subject, subjectRecord{beganAt: max(command.BeganAt, loadSubject(w, subject).beganAt), latest: latest{index: index}}.encode())
	w.Set(append(binary.BigEndian.AppendUint64([]byte{receiptQueue}, index), subjectSpace), dated(issued, subject))
}

func keepReceipt(w kv.Writer, index uint64, issued time.Time, key []byte, receipt *roster.Receipt) {
	w.Set(key, rpc.Marshal(receipt))
	w.Set(binary.BigEndian.AppendUint64([]byte{receiptQueue}, index), dated(issued, key))
}

// rivalOf returns nil if a command is known to come after the last about its subject, and after all that have been forgotten.
func (m *rootMachine) rivalOf(r kv.Reader, index uint64, now time.Time, command *roster.Command, last latest) *catalog.Rival {
	mark, stamp := last.index, m.stamp.UnixNanos
	r.Get([]byte{forgottenKey}, func(value []byte) { mark = max(mark, binary.BigEndian.Uint64(value)) })
	newer := command.GraceFrom+int64(simultaneous) < last.ownBeganAt && !now.IsZero() && last.ownBeganAt <= now.UnixNano()
	if command.Age == 0 || command.Kind == nil || command.AfterIndex >= mark || m.inGrace(command) && !newer {
		return nil
	}
	rival := &catalog.Rival{Mark: int64(mark), LatestMark: int64(index), Stamp: stamp}
	if command.AfterIndex >= last.index {
		rival.Age = int64(rootReceiptLife)
	} else if !now.IsZero() && last.ownBeganAt != 0 {
		rival.Age = max(now.UnixNano()-last.ownBeganAt, 0)
	}
	return rival
}

func (m *rootMachine) inGrace(command *roster.Command) bool {
	return command.GraceFrom != 0 && command.GraceFrom <= m.stamp.UnixNanos && m.stamp.UnixNanos <= command.GraceUntil
}

// latest is about some requests that have had a subject.
type latest struct {
	// None began after this time by the root group's clocks. It is zero if that was not known.
	ownBeganAt int64
	// index is where the last stands in the log.
	index uint64
}

// subjectRecord is about all the requests that have had a subject.
type subjectRecord struct {
	latest
	// The latest began at this time by the shards' clocks. It is zero if that was not known.
	beganAt int64
	// One process took all that stand in the log after others, and none of those began after moment on its clock.
	process uint64
	moment  int64
	others  latest
	// Commands that began after barrierFrom wait until barrierUntil.
	barrierFrom, barrierUntil int64
}

func (s subjectRecord) sharesProcess(command *roster.Command) bool {
	return command.Process != 0 && command.Process == s.process
}

// rivalsOf leaves out the requests that a command's own process knows to be earlier.
func (s subjectRecord) rivalsOf(command *roster.Command) latest {
	if s.sharesProcess(command) && s.moment <= command.Awaited {
		return s.others
	}
	return s.latest
}

func (s subjectRecord) withProcessOf(command *roster.Command) subjectRecord {
	if s.sharesProcess(command) {
		s.moment = max(s.moment, command.Began)
	} else {
		s.process, s.moment, s.others = command.Process, command.Began, s.latest
	}
	return s
}

func (s subjectRecord) hasBarrier(now time.Time) bool {
	return !now.IsZero() && s.barrierFrom <= now.UnixNano() && now.UnixNano() < s.barrierUntil
}

func (s subjectRecord) holdsOff(now time.Time, command *roster.Command) bool {
	return command.Age != 0 && command.Kind != nil && s.hasBarrier(now) && now.UnixNano()-command.Age > s.barrierFrom
}

// withBarrier makes a barrier, or lengthens the present one up to a limit.
func (s subjectRecord) withBarrier(now time.Time, length int64) subjectRecord {
	if !s.hasBarrier(now) {
		s.barrierFrom, s.barrierUntil = now.UnixNano(), 0
	}
	s.barrierUntil = min(max(s.barrierUntil, now.UnixNano()+length), s.barrierFrom+int64(catalog.LongestBarrier))
	return s
}

func (s subjectRecord) encode() (value []byte) {
	for _, number := range []int64{
		s.beganAt, s.ownBeganAt, int64(s.index), s.barrierFrom, s.barrierUntil,
		int64(s.process), s.moment, s.others.ownBeganAt, int64(s.others.index),
	} {
		value = binary.BigEndian.AppendUint64(value, uint64(number))
	}
	return value
}

func loadSubject(r kv.Reader, subject []byte) (s subjectRecord) {
	r.Get(subject, func(value []byte) {
		s.beganAt, s.ownBeganAt = int64(binary.BigEndian.Uint64(value)), int64(binary.BigEndian.Uint64(value[8:]))
		s.index = binary.BigEndian.Uint64(value[16:])
		s.barrierFrom, s.barrierUntil = int64(binary.BigEndian.Uint64(value[24:])), int64(binary.BigEndian.Uint64(value[32:]))
		s.process, s.moment = binary.BigEndian.Uint64(value[40:]), int64(binary.BigEndian.Uint64(value[48:]))
		s.others = latest{int64(binary.BigEndian.Uint64(value[56:])), binary.BigEndian.Uint64(value[64:])}
	})
	return s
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
			if key[0] != subjectSpace || loadSubject(w, key).index == binary.BigEndian.Uint64(place[1:]) {
				w.Delete(key)
			}
			w.Set([]byte{forgottenKey}, slices.Clone(place[1:9]))
			w.Delete(place)
		default:
			return false
		}
		return true
	})
}
