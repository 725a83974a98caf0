package simulation

import (
	"context"
	"errors"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/node"
)

// The finish of an upgrade has all rules count from the last write. To the model that is one more change of rules.
// The admin learns where it lies among the others by making each of those depend on the one before.

type sliding struct {
	shards int
	// last is the ruling that the root group has, and match its ETag, for as long as the finish may yet change it.
	last  *ruling
	match []string
	// due is set if the finish must do so, and seen once it has.
	due, seen  bool
	unanswered []*operation
}

func (l life) sliding() life { return life{l.fromCreation, l.fromCreation} }

func (l *load) watchForSliding(stored *ruling, rules []*entry.Rule) {
	if s := &l.sliding; l.gated && !s.seen {
		s.last, s.match = stored, []string{entry.ETagOfRules(rules)}
		s.due = !l.mayBeUpgraded && (stored.wide != stored.wide.sliding() || stored.narrow != stored.narrow.sliding())
	}
}

// noteSliding records the change that the finish has made, and returns its ruling.
func (l *load) noteSliding() *ruling {
	s := &l.sliding
	slid := &ruling{previous: s.last, wide: s.last.wide.sliding(), narrow: s.last.narrow.sliding()}
	s.seen, s.match, s.unanswered = true, nil, l.beginRuling(slid, s.shards)
	for _, o := range s.unanswered {
		o.during.from, o.sent, o.dawdled = l.record.finishing.from, l.record.finishingEvent, never // Nobody has waited for it.
	}
	l.record.exercised["upgrade: rules made to slide"]++
	return slid
}

// concludeSliding is for a cluster that has settled.
func (l *load) concludeSliding() error {
	if l.sliding.match == nil {
		return nil
	}
	var changed bool
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
		rules, err := g.Buckets.Rules(ctx, ruledBucket)
		changed = entry.ETagOfRules(rules) != l.sliding.match[0]
		return err
	})
	if changed {
		l.noteSliding()
		l.answerRulings(l.sliding.unanswered)
	} else if l.sliding.due {
		return errors.New("the upgrade has left a rule that counts from a file's creation")
	}
	return nil
}
