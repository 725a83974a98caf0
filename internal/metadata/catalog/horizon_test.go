package catalog

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// longLog is a file with a sliding expiry, in which every 512
// extents, and each later write, have a slab of their own, so that no hold is raised by chance.
type longLog struct {
	*harness
	slabs []*Slab
}

var logTarget = &Target{Name: "log"}

func newLongLog(ttl time.Duration) *longLog { return newLog(ttl, 20) }

func newLog(ttl time.Duration, slabs int) *longLog {
	l := &longLog{harness: newHarness(time.Second)}
	l.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	for range slabs {
		c := l.write(Verb_VERB_APPEND, 0, MaxPage/8)
		c.Expiry = &entry.Expiry{Ttl: int64(ttl), Anchor: entry.Anchor_ANCHOR_MODIFIED}
		l.change(c)
	}
	return l
}

func (l *longLog) newSlab() *Slab {
	l.slabs = append(l.slabs, l.do(&Command_CreateSlab{&Slab{Writer: 1}}).Slab)
	return l.slabs[len(l.slabs)-1]
}

func (l *longLog) write(verb Verb, offset int64, pieces int) *Change {
	c, slab := &Change{Verb: verb, Target: logTarget, Key: l.key(""), Writer: 1, Offset: offset}, l.newSlab()
	for range pieces {
		c.Chunks = append(c.Chunks, l.chunk(slab, 2))
	}
	return c
}

// Half of the files are long from the start, and the others become so on the way.
func TestTheHoldsOfALongFileCoverIt(t *testing.T) {
	t.Parallel()
	moves := 0
	for seed := range uint64(8) {
		l, random := newLog(time.Hour, []int{20, 7}[seed%2]), rand.New(rand.NewPCG(seed, 0))
		l.change(l.write(Verb_VERB_APPEND, 0, MaxPage/8-10))
		for range 60 {
			e, extents := l.file(logTarget.Name)
			switch first := random.IntN(len(extents) - 9); random.IntN(7) {
			case 0:
				l.now = l.now.Add(min(20*time.Minute, time.Unix(0, e.ExpiresAt()).Sub(l.now)/4))
				l.restart()
			case 1:
				l.do(&Command_Swap{l.prepare(e, extents[first:first+9], l.newSlab())})
			case 2:
				l.do(&Command_Change{l.write(Verb_VERB_OVERWRITE, extents[first].Offset+1, 3)})
			case 3:
				l.do(&Command_Change{l.write(Verb_VERB_APPEND, 0, 1)})
			case 4:
				l.do(&Command_Change{l.write(Verb_VERB_TRUNCATE, e.Size-3, 0)})
			default:
				c := l.write(Verb_VERB_SET_EXPIRY, 0, 0)
				c.Expiry = &entry.Expiry{Ttl: e.Expiry.Ttl + random.Int64N(int64(time.Hour)), Anchor: entry.Anchor_ANCHOR_MODIFIED}
				l.do(&Command_Change{c})
			}
			if after, _ := l.file(logTarget.Name); after.Horizon > e.Horizon {
				moves++
			}
			checkInvariants(t, l.view(), l.slabs)
		}
	}
	if moves < 8 {
		t.Errorf("the horizon moved only %d times", moves)
	}
}

// The first command of a log entry uses up its budget. The appends behind it would raise
// many holds, or meet a pending edit. Even the empty one must not overtake the others.
func TestAppendsThatAreTurnedAwayKeepTheirOrder(t *testing.T) {
	for want, prepare := range map[Outcome]func(*longLog){
		Outcome_OUTCOME_BUSY: func(l *longLog) { l.change(l.write(Verb_VERB_APPEND, 0, MaxPage/8-1)) },
		Outcome_OUTCOME_EDIT_PENDING: func(l *longLog) {
			l.change(l.write(Verb_VERB_APPEND, 0, 4*MaxPage))
			l.commit(l.write(Verb_VERB_TRUNCATE, 4*MaxPage, 0))
		},
	} {
		l := newLog(time.Hour, 7)
		prepare(l)
		other := l.write(Verb_VERB_PUT, 0, 4*MaxPage)
		other.Target = &Target{Name: "other"}
		l.change(other)
		commands := []*Command{{Kind: &Command_Change{&Change{Verb: Verb_VERB_TRUNCATE, Target: other.Target, Key: l.key(""), Offset: 4 * MaxPage}}}}
		for _, pieces := range []int{1, 0, 1} {
			commands = append(commands, &Command{Kind: &Command_Change{l.write(Verb_VERB_APPEND, 0, pieces)}})
		}
		results := l.apply(commands...)[1:]
		for _, result := range results {
			if result.Outcome != want {
				t.Fatalf("one log entry got %v, want %v", results, want)
			}
		}
		l.finishEdit(results[0])
		for _, result := range l.apply(commands[1:]...) {
			if result.Outcome != Outcome_OUTCOME_DONE {
				t.Fatalf("the next log entry got %v", result)
			}
		}
		checkInvariants(t, l.view(), l.slabs)
	}
}

// The file is too short to have permanent holds, and the new extents are not in its layout yet.
func TestALongerExpiryCoversWhatAnEditHasYetToPutInPlace(t *testing.T) {
	l := newLog(time.Hour, 1)
	other := l.write(Verb_VERB_PUT, 0, 4*MaxPage)
	other.Target = &Target{Name: "other"}
	l.change(other)
	usesUpTheBudget := &Change{Verb: Verb_VERB_TRUNCATE, Target: other.Target, Key: l.key(""), Offset: 4 * MaxPage}
	results := l.apply(&Command{Kind: &Command_Change{usesUpTheBudget}}, &Command{Kind: &Command_Change{l.write(Verb_VERB_OVERWRITE, 0, 200)}})
	if e, _ := l.file(logTarget.Name); results[1].Outcome != Outcome_OUTCOME_DONE || !e.EditPending() || e.PermanentHolds {
		t.Fatalf("the overwrite got %v, and left %v", results[1], e)
	}
	if result := l.do(&Command_Change{l.write(Verb_VERB_SET_EXPIRY, 0, 0)}); result.Outcome != Outcome_OUTCOME_DONE {
		t.Fatal(result)
	}
	checkInvariants(t, l.view(), l.slabs)
	l.finishEdit(results[1])
	checkInvariants(t, l.view(), l.slabs)
}

func TestALongFileIsMadePermanentAtTheLastMoment(t *testing.T) {
	for _, midEdit := range []bool{false, true} {
		l := newLongLog(time.Hour)
		if midEdit && l.commit(l.write(Verb_VERB_TRUNCATE, 2*MaxPage+2, 0)).Editing == 0 {
			t.Fatal("no edit is pending")
		}
		l.now = l.now.Add(time.Hour - 1)
		if result := l.do(&Command_Change{l.write(Verb_VERB_SET_EXPIRY, 0, 0)}); result.Outcome != Outcome_OUTCOME_DONE {
			t.Fatal(result)
		}
		checkInvariants(t, l.view(), l.slabs)
	}
}

func TestACutThatLeavesLittleLeavesTheRestToSweeps(t *testing.T) {
	l := newLongLog(time.Hour)
	l.change(l.write(Verb_VERB_TRUNCATE, 1001, 0))
	if garbage := l.view().summary.GarbageBytes; garbage != 0 {
		t.Errorf("the commit let go of %d bytes", garbage)
	}
	l.sweepAfter(0)
	if summary := l.view().summary; summary.GarbageBytes != summary.WrittenBytes-1001 {
		t.Errorf("after the sweeps: %v", summary)
	}
	checkInvariants(t, l.view(), l.slabs)
}
