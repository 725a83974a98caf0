package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/node"
)

// ruledFamily comes after all others. It has a bucket of its own, whose lifetimes keep changing.
const ruledFamily, ruledBucket = 4, "ruled"

func (l *load) workUnderRules() {
	if l.world.Chance(0.5) {
		return
	}
	var shards int
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
		err := g.Buckets.Put(ctx, buckets.Call{Bucket: ruledBucket}, nil)
		shards = max(shards, g.Meta.Shards())
		return err
	})
	l.hasRuledFamily = true
	profile := drawProfile(l.world)
	profile.mortal /= 3
	work := func() { l.work(ruledFamily, profile) }
	task.All(l.director, work, work, func() { l.changeLifetimes(shards) })
}

// changeLifetimes is an admin who often goes on as soon as the root group has a change, so that a shard may miss several.
func (l *load) changeLifetimes(shards int) {
	var unanswered []*operation
	for last := (*ruling)(nil); l.world.Elapsed() < l.end || len(unanswered) > 0; {
		if len(unanswered) == 0 {
			l.sleepBetween(0, oneOf(l.world, time.Second, 20*time.Second))
			l.sleepIntoBurst()
		}
		last = &ruling{previous: last, wide: l.drawLife(), narrow: oneOf(l.world, life{}, l.drawLife())}
		last.existing = last.wide != life{} && last.wide != forEver() && l.world.Chance(0.3)
		unanswered = append(unanswered, l.beginRuling(last, shards)...)
		if !l.setLifetimes(last, unanswered) {
			l.record.exercised["check: rules that a shard may have missed"]++
			continue
		}
		l.answerRulings(unanswered)
		unanswered = nil
	}
}

func (l *load) beginRuling(r *ruling, shards int) (begun []*operation) {
	for _, homes := range namesByShard(shards) {
		o := newOperation(kindRule, ruledFamily, homes[0])
		o.ruling, o.homes = r, homes
		l.begin(o)
		begun = append(begun, o)
	}
	return begun
}

func (l *load) answerRulings(unanswered []*operation) {
	for _, o := range unanswered {
		o.err, o.during.to, o.answered = nil, l.world.Elapsed(), l.record.nextEvent()
		l.note("%v", o)
		l.record.count(o)
	}
}

// setLifetimes returns once the root group has the rules, and reports whether the call was answered too.
func (l *load) setLifetimes(r *ruling, unanswered []*operation) bool {
	call := buckets.Call{Bucket: ruledBucket, IdempotencyKey: fmt.Sprint(l.world.Elapsed())}
	rules := []*entry.Rule{{Bucket: ruledBucket, Name: call.IdempotencyKey, Expiry: r.wide.expiry(), ColdAfter: entry.Never}}
	if r.narrow != (life{}) {
		rules = append(rules, &entry.Rule{Bucket: ruledBucket, Prefix: "a", Expiry: r.narrow.expiry()})
	}
	if r.existing {
		call.Existing = []string{""}
	}
	for stored := false; ; {
		const patient = 2 * time.Second
		began, patience := l.world.Elapsed(), oneOf(l.world, patient, l.world.Between(0, 10*time.Millisecond), l.world.Between(0, 10*time.Millisecond))
		err := l.tell(func(ctx context.Context, g *node.Gateway) error {
			hasty, cancel := g.Runtime.WithTimeout(ctx, patience)
			defer cancel()
			err := g.Buckets.SetRules(hasty, call, rules)
			if err != nil {
				_, _ = g.Meta.RefreshRoster(ctx) // Without it, the call is only repeated once more.
			}
			stored = stored || slices.ContainsFunc(g.Meta.Roster().RuleSet.In(ruledBucket), func(r *entry.Rule) bool { return r.Name == call.IdempotencyKey })
			return err
		})
		if err != nil && patience < patient { // It is not the cluster's fault that the admin gave up.
			for _, o := range unanswered {
				o.dawdled += l.world.Elapsed() - began
			}
		}
		if err == nil || stored {
			return err == nil
		}
		l.sleepBetween(0, patience)
	}
}

func (l *load) drawLife() life {
	span := l.world.Between(time.Second, oneOf(l.world, 5*time.Second, 20*time.Second, 90*time.Second))
	return oneOf(l.world, life{}, forEver(), life{span, 0}, life{span, 0}, life{span, 0}, life{span, span}, life{span, span}, life{span, span})
}

func (l life) expiry() *entry.Expiry {
	switch {
	case l == life{}:
		return nil
	case l == forEver():
		return entry.Permanent()
	case l.fromChange != 0:
		return &entry.Expiry{Ttl: int64(l.fromChange), Anchor: entry.Anchor_ANCHOR_MODIFIED}
	default:
		return &entry.Expiry{Ttl: int64(l.fromCreation)}
	}
}

// namesByShard groups the ruled family's names by the shard in which they make their files.
func namesByShard(shards int) [][]int {
	groups := make([][]int, shards+1)
	for name := range familyNames {
		shard := entry.ShardOfName(fileName(ruledFamily, name), shards)
		groups[shard] = append(groups[shard], name)
	}
	return slices.DeleteFunc(groups, func(names []int) bool { return names == nil })
}
