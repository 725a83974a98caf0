package meta

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A kind of command that is added later waits too, unless someone has thought about its loss.
func TestOnlyHintsAndNotesOfFinishedWorkNeedNoWitnesses(t *testing.T) {
	harmless := []string{"renew", "repack_report", "leave_slab", "forget_slab", "forget_transaction", "forget_outbox_message", "scrubbed_to"}
	kinds := (&catalog.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		kind, command := kinds.Get(i), &catalog.Command{}
		command.ProtoReflect().Set(kind, command.ProtoReflect().NewField(kind))
		if needs := needsWitnesses(command); needs == slices.Contains(harmless, string(kind.Name())) {
			t.Errorf("whether %s needs witnesses: %v", kind.Name(), needs)
		}
	}
}

// The commands of many callers share an entry. One without commands keeps the stores' points of an idle shard fresh.
func TestAnEntryWaitsForTheStoresUnlessAllItsCommandsAreHarmless(t *testing.T) {
	note := &catalog.Command{Kind: &catalog.Command_ForgetSlab{ForgetSlab: 1}}
	pause := &catalog.Command{Kind: &catalog.Command_PauseRepack{PauseRepack: true}}
	for name, of := range map[string]struct {
		commands []*catalog.Command
		waits    bool
	}{
		"notes":                {[]*catalog.Command{note, note}, false},
		"a change among notes": {[]*catalog.Command{note, pause, note}, true},
		"no command":           {nil, true},
	} {
		store := kv.NewMemory()
		settings := catalog.Settings{Shard: 1, Shards: 1, Granularity: time.Hour}
		machine := &shardMachine{shard: catalog.NewShard(settings, store), changedAt: &atomic.Uint64{}}
		_, waits := machine.Apply(store.NewBatch(), 7, time.Unix(1_800_000_000, 0), rpc.Marshal(&catalog.Batch{Commands: of.commands})).(*change)
		if told := machine.changedAt.Load() == 7; waits != of.waits || told != of.waits {
			t.Errorf("%s: the answer waits: %v; the other stores hear of it later: %v", name, waits, told)
		}
	}
}
