package catalog

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/entry"
)

// longLog is a file with a sliding expiry, too long for one commit. Every few hundred of
// its pieces, and each later write, have a slab of their own, so that no hold is raised by chance.
type longLog struct {
	*harness
	slabs []*Slab
}

var logTarget = &Target{Name: "log"}

func newLongLog(ttl time.Duration) *longLog {
	l := &longLog{harness: newHarness(time.Second)}
	l.do(&Command_Renew{&Renew{Lease: &Lease{Holder: 1}, Ticket: new(uint64(0))}})
	for range 20 {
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

// Whatever comes between the steps of a raise, and whether or not anyone finishes it.
func TestHoldsRaisedInStepsCoverTheirFile(t *testing.T) {
	moves := 0
	for seed := range uint64(8) {
		l, random := newLongLog(time.Hour), rand.New(rand.NewPCG(seed, 0))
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

func TestAppendsThatWaitForARaiseKeepTheirOrder(t *testing.T) {
	l := newLongLog(time.Hour)
	l.now = l.now.Add(30 * time.Minute)
	first, second := l.write(Verb_VERB_APPEND, 0, 1), l.write(Verb_VERB_APPEND, 0, 1)
	for steps := 0; ; steps++ {
		results := l.apply(&Command{Kind: &Command_Change{first}}, &Command{Kind: &Command_Change{second}})
		if results[0].Outcome != results[1].Outcome {
			t.Fatalf("one log entry got %v", results)
		}
		if results[0].Outcome == Outcome_OUTCOME_DONE {
			if steps != 3 {
				t.Errorf("two and a half steps' worth took %d", steps)
			}
			return
		}
	}
}

func TestALongFileIsMadePermanentAtTheLastMoment(t *testing.T) {
	l := newLongLog(time.Hour)
	l.now = l.now.Add(time.Hour - 1)
	if result := l.do(&Command_Change{l.write(Verb_VERB_SET_EXPIRY, 0, 0)}); result.Outcome != Outcome_OUTCOME_DONE {
		t.Fatal(result)
	}
	checkInvariants(t, l.view(), l.slabs)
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
