package catalog

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/protocol"
)

func TestOnlyCommandsThatCannotTouchItsFileLeaveAReadUnaffected(t *testing.T) {
	h := newHarness(time.Minute)
	h.makeEmptyFiles(2)
	read, _ := h.file("b/0")
	check := func(c *Command, want bool) {
		t.Helper()
		queries := []*Query{(&FileQuery{Target: &Target{Name: "b/0"}}).Query()}
		if got := h.view().Unaffected(queries, [][]byte{(&Batch{Commands: []*Command{c}}).Encode(protocol.Version)}); got != want {
			t.Errorf("beside %v it is %v", c, got)
		}
	}
	change := func(verb Verb, target *Target) *Command {
		return &Command{Kind: &Command_Change{&Change{Verb: verb, Target: target}}}
	}
	check(change(Verb_VERB_APPEND, &Target{Name: "b/1"}), true)
	check(change(Verb_VERB_APPEND, &Target{Name: "b/0"}), false)
	check(change(Verb_VERB_APPEND, &Target{Name: "b/1", Pointer: &Pointer{File: read.Id}}), false)
	check(change(Verb_VERB_RENAME, &Target{Name: "b/1"}), false)

	harmless := []protoreflect.Name{"renew", "forget_transaction", "create_slab", "leave_slab", "close_slab", "mark_sealed"}
	kinds := (&Command{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		c, kind := &Command{}, kinds.Get(i)
		if kind.Kind() == protoreflect.MessageKind {
			c.ProtoReflect().Mutable(kind)
		} else {
			c.ProtoReflect().Set(kind, kind.Default())
		}
		if c.GetChange() == nil {
			check(c, slices.Contains(harmless, kind.Name()))
		}
	}
}
