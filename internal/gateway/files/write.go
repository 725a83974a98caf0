package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/chunks"
)

// write is a request on its way to being committed. It is an appends.Write.
type write struct {
	*router
	request *Request
	// region, if set, has the write and what it points to.
	region prefetch.Region
	// key and the fingerprints are those of its receipt, and terms those of a refusal.
	key               [catalog.KeyBytes]byte
	fingerprint       uint64
	otherFingerprints []uint64
	terms             uint64
	body              body
	attributes        *entry.Attributes
	route             route
	term              meta.Term
	// reply is to the last attempt that was made along with other writes.
	reply appends.Reply
	// Appended is its outcome, once the committer has concluded it.
	Appended
	// row, if set, is memory for the version that it makes.
	row *catalog.Info
	// result and failure are the last attempt's. replied is set while they have yet to be taken from the reply.
	result  *catalog.Result
	failure error
	replied bool
	// uncertain is set once a command that could make the change got no answer.
	uncertain bool
	// unshared is set if its only command went through the stager, and has made the change. No other goroutine can then still read it.
	unshared bool
	// lapses counts the attempts that were refused for the bound of their key.
	lapses uint8
	// tidied is set once its own transaction has committed, and has been finished.
	tidied bool
	// gaveWay is set once it has let another transaction go first.
	gaveWay bool
	// leavesTrash is set once a shard has asked for the sender's right to that.
	leavesTrash bool
	// auditedSince names the audit trail that has a line about it.
	auditedSince uint64
	// rulesCheck is nil until it has tried to fetch the rules.
	rulesCheck *catalog.RulesCheck
	// attempt numbers the attempts of a write that others must not overtake.
	attempt uint64
	// patience is twice what the steps of its slowest transaction took.
	patience time.Duration
	// times are those that an overwrite has looked up.
	times *catalog.Times
	// md5 is that of the body, if the request wants it kept.
	md5        []byte
	finalZeros finalZeros
	// note, if set, is its command in place of a change. It has no body, and only shares a batch's round to the shards.
	note *catalog.Remember
}

var spareWrites = sync.Pool{New: func() any { return new(write) }}

// recycle leaves all but the plainest writes to the collector. A renewal, or a command that was given up, may outlive its request.
func (w *write) recycle() {
	if w.unshared && w.request.Arrived {
		*w = write{}
		spareWrites.Put(w)
	}
}

func (w *write) Plan() appends.Plan {
	plan := appends.Plan{
		Shard: w.shardOf(w.route.target), Name: w.request.Name, Data: w.body.small,
		Appends: w.request.Verb == catalog.Verb_VERB_APPEND, CommandBytes: w.commandBytes(), Spare: w.body.spare, Region: w.region,
	}
	if !w.body.recordUsed { // A command that was given up may still point to it.
		plan.Memory = &w.body.record
	}
	return plan
}

func (w *write) Stored(chunk []chunks.Written) { w.body.written, w.body.recordUsed = chunk, true }

func (w *write) Command(shard uint32, room *appends.Room) *catalog.Command {
	if w.note != nil {
		return &catalog.Command{Kind: &catalog.Command_Remember{Remember: w.note}}
	}
	w.boundByKey()
	r, times := w.request, w.term.TimesAt(shard, room.Now, &room.Timing)
	if time.Duration(times.Age) > sender.LongestStall && r.sender.Revocation() != nil {
		times.Deadline = 1 // Its key has ended while it waited for the stores or its turn. The shard refuses it, unless it is a repeat.
	}
	room.Command.Kind, room.Kind.Change = &room.Kind, &room.Change
	room.Change = catalog.Change{
		Verb: r.Verb, Target: w.route.target, Key: w.key[:], Fingerprint: w.fingerprint, Conditions: r.Conditions, SizedEtag: true,
		Offset: r.Offset, Writer: w.session.Holder(), Chunks: w.body.appendChunks(room.Chunks[:0], shard), Expiry: r.Expiry, Tier: r.Tier, Destination: r.Destination,
		Attempt: w.attempt, Confined: r.sender.Scoped(), Attributes: w.attributes, MayBeMissing: r.MayBeMissing, Fields: r.Fields, Decoded: r.Decoded,
		OtherFingerprints: w.otherFingerprints, Deadline: times.Deadline, BeganAt: times.BeganAt, AwaitedAt: times.AwaitedAt,
		HeardAt: times.HeardAt, Age: times.Age, Timing: times.Timing, Patience: int64(w.patience), CheckedFor: w.body.checkedFor,
		FollowsRules: r.Verb == catalog.Verb_VERB_PUT || r.Verb == catalog.Verb_VERB_DELETE,
		OwnExpiry:    r.Expiry != nil || r.Verb == catalog.Verb_VERB_SET_EXPIRY, Ingested: r.ingest != nil, RulesBelow: r.ingest.rulesBelow(),
		Past: r.pastOfPut(), Times: w.timesToSend(), MayLeaveTrash: w.leavesTrash, Md5: w.md5, Terms: w.terms,
		AuditedSince: w.auditedSince, MayTouchTrail: w.mayTouchTrail(),
	}
	if r.Verb == catalog.Verb_VERB_DELETE {
		_, room.Change.RulesCheck = w.knownRules()
		if r.SparesUnread {
			room.Change.Reader = readerOf(r.sender)
		}
	}
	if r.Past != nil {
		room.Change.Imports, room.Change.FinalGap = true, min(r.Times.FinalHole(), int64(w.finalZeros))
	} else if (r.Verb == catalog.Verb_VERB_APPEND || r.Verb == catalog.Verb_VERB_OVERWRITE) && !r.Decoded {
		room.Change.Beginning = w.body.beginning
	}
	return &room.Command
}

func (w *write) Answered(reply appends.Reply) { w.reply, w.replied = reply, true }

func (w *write) Step() { w.term.Step() }

// commandBytes is about the length of its command, as far as its sender chooses that.
func (w *write) commandBytes() int {
	const bookkeepingBytes = 256
	r := w.request
	bytes := bookkeepingBytes + len(r.Name) + len(r.Destination) + r.Conditions.SizeVT() + w.attributes.SizeVT() + r.Past.SizeVT()
	bytes += len(r.Times) + len(w.times.GetIndex())
	for _, field := range r.Fields {
		bytes += field.SizeVT()
	}
	return bytes
}

// stagingWeight is what it counts for in the stager's admission.
func (w *write) stagingWeight() int {
	return appends.CommandWeight*w.commandBytes() + len(w.body.small)
}

func (w *write) awaitsStaging() bool { return len(w.body.small) > 0 && w.body.written == nil }

// take returns the result of a command that could have made the change.
func (w *write) take(reply appends.Reply) (*catalog.Result, error) {
	w.uncertain = w.uncertain || reply.Uncertain
	return reply.Unpack()
}

// takeReply leaves the result of its last attempt in the write.
func (w *write) takeReply() {
	if w.replied {
		w.replied = false
		w.result, w.failure = w.take(w.reply)
	}
}

// boundByKey has the shard refuse a command once its key would have to be checked again. So no key outlives its end in
// a command that is held up, or in a gateway whose clocks have stood still. A shard that has refused two bounds, each fresh
// from the root group, has a clock that disagrees with the others'. Then the gateway's check must do.
func (w *write) boundByKey() {
	const mostLapses = 2
	if w.term.Bound(0); w.lapses < mostLapses {
		w.term.Bound(w.request.sender.ValidUntil())
	}
}

// mayRetryInBatch is true of a late write that may not be late after all.
func (w *write) mayRetryInBatch() bool {
	return w.result.RepeatRefused || w.result.Outcome == catalog.Outcome_OUTCOME_TOO_LATE && w.term.Bounded()
}

// reconsider returns nil if a write that a shard has found late is to be sent again.
func (w *write) reconsider(ctx context.Context, refused *catalog.Result) error {
	if refused.Outcome == catalog.Outcome_OUTCOME_TOO_LATE && w.term.Bounded() {
		w.lapses++
	}
	return w.term.Reconsider(ctx, refused)
}

func (w *write) hasLanded() bool {
	w.takeReply()
	return w.failure == nil && w.result.Outcome == catalog.Outcome_OUTCOME_DONE
}

// isBatched is true of a write that others of its request must not overtake.
func (w *write) isBatched() bool { return w.attempt != 0 }

// conclude gives a write its outcome.
func (w *write) conclude(result *catalog.Result, err error) {
	if err == nil && result.Outcome != catalog.Outcome_OUTCOME_DONE {
		err = refusal(result)
	}
	if errors.Is(err, meta.ErrTooLate) {
		err = cmp.Or(w.request.sender.Revocation(), err)
	}
	if w.result, w.Err = result, w.explain(err); err == nil {
		w.Info = result.Info
	}
}

// mayBeRepeat reports whether some shard could have the write's receipt. Nobody else knows a random key.
func (w *write) mayBeRepeat() bool { return w.request.IdempotencyKey != "" || w.uncertain }

// explain keeps an error from promising that nothing changed, unless that is known.
func (w *write) explain(err error) error {
	switch {
	case err != nil && w.uncertain:
		return fmt.Errorf("%w: %s", ErrUncertain, err.Error())
	case errors.Is(err, meta.ErrOverloaded):
		return ErrOverloaded
	}
	return err
}
