package simulation

import (
	"context"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// workOnLongFiles is one client of a family of its own. Its files are long by the run's small limits.
func (l *load) workOnLongFiles(family int) {
	h := drawProfile(l.world)
	h.far, h.large = 0, 0
	for l.sleepBetween(0, 10*time.Second); l.world.Elapsed() < l.end; l.sleepBetween(5*time.Second, 15*time.Second) {
		oneOf(l.world, l.raceAnEdit, l.raceAnEdit, l.growLongTogether)(family, h)
	}
}

// drawChange returns a change with at least so many bytes.
func (l *load) drawChange(h profile, verb catalog.Verb, family, name int, length int64) *operation {
	o := newOperation(kindChange, family, name)
	o.request.Verb, o.request.IdempotencyKey = verb, fmt.Sprint(l.world.Rand().Uint64())
	for int64(len(o.data)) < length {
		o.data = append(o.data, h.drawData(l.world)...)
	}
	return o
}

// raceAnEdit cuts or overwrites most of a long file, while other requests arrive within the few commits that this takes.
func (l *load) raceAnEdit(family int, h profile) {
	name, size := l.world.Rand().IntN(familyNames), int64(0)
	for range l.limits.Budget + l.world.Rand().IntN(8) {
		o := l.drawChange(h, catalog.Verb_VERB_APPEND, family, name, 1)
		o.request.Expiry = h.drawExpiry(l.world)
		l.perform(o)
		size = o.info.GetSize()
	}
	edit := oneOf(l.world, l.drawChange(h, catalog.Verb_VERB_TRUNCATE, family, name, 0), l.drawChange(h, catalog.Verb_VERB_OVERWRITE, family, name, size*3/4+1))
	edit.request.Offset = l.world.Rand().Int64N(size/3 + 1)
	racers := []*operation{
		edit, newOperation(oneOf(l.world, kindRead, kindRead, kindLayout), family, name),
		l.drawChange(h, catalog.Verb_VERB_APPEND, family, name, 1), h.draw(l.world, family),
	}
	l.sleepIntoBurst()
	task.Each(l.director, len(racers), len(racers), func(i int) {
		if racers[i] != edit {
			l.sleepBetween(0, 8*time.Millisecond)
		}
		l.perform(racers[i])
	})
}

// growLongTogether has one batch make several files long, whose holds are more than its log entry
// may raise. Then it makes one of them permanent, and looks at its holds.
func (l *load) growLongTogether(family int, h profile) {
	for name := range familyNames {
		for piece := range l.limits.Budget - 1 {
			o := l.drawChange(h, catalog.Verb_VERB_APPEND, family, name, 1)
			if piece == 0 {
				o.request.Verb, o.request.Expiry = catalog.Verb_VERB_PUT, &entry.Expiry{Ttl: int64(time.Hour)}
			}
			l.perform(o)
		}
	}
	l.sleepIntoBurst()
	l.appendBatch(family, h)
	l.perform(l.drawChange(h, catalog.Verb_VERB_SET_EXPIRY, family, 0, 0))
	l.perform(newOperation(kindLayout, family, 0))
}

// stepCounter overhears what the shards tell a node, to show that the runs reach the
// work that takes several commits. No checker depends on it.
type stepCounter struct {
	rpc.Network
	record *record
}

func (s stepCounter) Call(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	err := s.Network.Call(ctx, address, route, request, response)
	if _, ok := response.(*meta.Response); ok && err == nil {
		for request, response := range rig.Unpack(request, response) {
			s.count(request, response.(*meta.Response))
		}
	}
	return err
}

func (s stepCounter) count(request rpc.Message, told *meta.Response) {
	var batch catalog.Batch
	proposal, _ := request.(*meta.ProposeRequest)
	if results := catalog.Results(told.Results).Unpack(); len(results) > 0 && batch.Decode(proposal.GetCommand()) == nil && len(batch.Commands) == len(results) {
		for i, result := range results {
			switch {
			case result.Outcome == catalog.Outcome_OUTCOME_BUSY && batch.Commands[i].GetChange() != nil:
				s.record.exercised["steps: no budget was left for a change"]++
			case result.Outcome == catalog.Outcome_OUTCOME_BUSY:
				s.record.exercised["steps: no budget was left for other work"]++
			case result.Outcome == catalog.Outcome_OUTCOME_DONE && result.Editing != 0:
				s.record.exercised["steps: a change left an edit pending"]++
			case result.Editing != 0 && batch.Commands[i].GetChange() != nil:
				s.record.exercised["steps: a change met a pending edit"]++
			}
		}
	}
	for _, answer := range told.Answers {
		if answer.Outcome() == catalog.Outcome_OUTCOME_EDIT_PENDING {
			s.record.exercised["steps: a read met a pending edit"]++
		}
	}
}
