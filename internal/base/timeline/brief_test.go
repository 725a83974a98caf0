package timeline_test

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/timeline"
)

// drawStretch draws from two forks of two terms, which often overlap.
func drawStretch(t *rapid.T, group uint32) timeline.Stretch {
	small := func(most uint64) uint64 { return rapid.Uint64Range(0, most).Draw(t, "number") }
	index, fork := 1+small(3), small(7)
	stamps := make([]uint64, 1+small(2))
	for i := range stamps {
		stamps[i] = 10*(index+uint64(i)) + fork/7
	}
	s := stretch(2+small(7)/7, index, stamps...)
	s.Point.Group = group
	return s
}

func TestABriefAnswerSaysWhatAWholeOneWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var told []*timeline.Update
		whole, brief := &timeline.Points{}, &timeline.Points{}
		for at, group := range rapid.SliceOfNDistinct(rapid.Uint32Range(0, 9), 0, 6, rapid.ID).Draw(t, "groups") {
			own, next, before := drawStretch(t, group), drawStretch(t, group), &timeline.Points{}
			u := &timeline.Update{Latest: next.Point, Entries: next.Entries}
			before.SetGroup(group, own.Point, own.Tail(), nil)
			checked := own.Take(&timeline.Update{Latest: u.Latest, Entries: u.Entries, Checked: own.Point, CheckedTail: own.Tail()})
			if own = own.Take(u); before.IsContinuedBy(u) && !own.Equal(checked) {
				t.Fatalf("unchecked, the store has %v and not %v", own, checked)
			}
			if whole.SetGroup(group, own.Point, own.Tail(), nil); own.IsAsTold(u, nil) {
				brief.AsTold = append(brief.AsTold, uint32(at))
			} else {
				brief.SetGroup(group, own.Point, own.Tail(), nil)
			}
			if told = append(told, u); whole.Keeps(u) != own.Equal(next) || own.IsAsTold(u, &timeline.Seal{Term: 4}) {
				t.Fatalf("%v is mistaken for %v, or the reverse", own, next)
			}
		}
		if !brief.Expand(told) || !brief.EqualVT(whole) {
			t.Fatalf("%v has become %v", whole, brief)
		}
	})
}

func TestABriefAnswerCannotReferToWhatWasNotTold(t *testing.T) {
	told := []*timeline.Update{{Latest: &timeline.Point{Group: 1}}}
	for _, places := range [][]uint32{{1}, {0, 0}} {
		if (&timeline.Points{AsTold: places}).Expand(told) {
			t.Errorf("%v was taken", places)
		}
	}
}

// A point's seal is taken for that of any other of which this is true.
func TestOnlyItsSealMayDifferInAPointOfTheSameEntry(t *testing.T) {
	fields := (&timeline.Point{}).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		f, other := fields.Get(i), &timeline.Point{}
		switch f.Default().Interface().(type) {
		case uint32:
			other.ProtoReflect().Set(f, protoreflect.ValueOf(uint32(1)))
		case uint64:
			other.ProtoReflect().Set(f, protoreflect.ValueOf(uint64(1)))
		default:
			other.ProtoReflect().Set(f, protoreflect.ValueOf([]byte{1}))
		}
		if other.IsEntryOf(&timeline.Point{}) != (f.Name() == "seal") {
			t.Errorf("%s is judged wrongly", f.Name())
		}
	}
}
