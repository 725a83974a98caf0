package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// This is a shard's part in entry/former_names.go. It concerns the commands after which a file may go on without one of its names.

// lacksRules refuses such a command if the root group may have rules that must come first, and its sender can bring them.
// It must bring them if the file can remember no more names.
func (s *Shard) lacksRules(e *entry.Entry, revision uint64, check RulesCheck) *Result {
	switch {
	case !s.summary.Allows(protocol.Safeguards):
		return nil
	case check == RulesCheck_RULES_CHECK_UNTRIED:
		return ended(Outcome_OUTCOME_CHECK_RULES)
	case revision > s.rules.current().Revision:
		return &Result{Outcome: Outcome_OUTCOME_STALE_RULES, UnconfirmedShard: s.Shard}
	case check != RulesCheck_RULES_CHECK_MADE && !e.CanRememberNames(s.rulesConfirmedAt()):
		return s.unconfirmed()
	}
	return nil
}

// prepareLossOfName is for a command that lacksRules has let pass. A link may be nil.
func (s *Shard) prepareLossOfName(e *entry.Entry, check RulesCheck, links ...*entry.Link) {
	if check == RulesCheck_RULES_CHECK_MADE {
		e.FormerNames = nil
	} else if s.summary.Allows(protocol.Safeguards) {
		var lost []*entry.Link
		for _, link := range links {
			lost = append(lost, linksEndingWith(e, link)...)
		}
		e.RememberNames(lost, s.rulesConfirmedAt(), s.latestTime())
	}
}

func (c *Change) deletesOneOfMany(e *entry.Entry) bool {
	return c.Verb == Verb_VERB_DELETE && len(e.GetLinks()) > 1
}

// renames is false of the completion of an upload, as that has had no name under a rule.
func (t *Transaction) renames(c *Decide) bool { return !t.KeepsSource && c.Assembly == nil }
