package files

import (
	"context"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// rulesTimeout is how long a write waits for the root group before it goes on without.
// This wait must not have the request count as stalled, or any later write would overtake it.
const rulesTimeout = sender.LongestStep / 2

// checkRules fetches the newest rules, once, for a write that takes a name from a file. See entry/former_names.go.
func (w *write) checkRules(ctx context.Context) {
	if _, check := w.knownRules(); check != catalog.RulesCheck_RULES_CHECK_UNTRIED {
		return
	}
	if w.rulesCheck = new(catalog.RulesCheck_RULES_CHECK_FAILED); w.meta.IsDown(roster.RootGroup) {
		return
	}
	sender.From(ctx).Progress() // The commit before was a step of its own.
	ctx, cancel := w.rt.WithTimeout(ctx, rulesTimeout)
	defer cancel()
	if _, err := w.meta.RefreshRosterFor(ctx, w.request.sender.FlowKey()); err == nil {
		*w.rulesCheck = catalog.RulesCheck_RULES_CHECK_MADE
	}
}

func (w *write) knownRules() (revision uint64, check catalog.RulesCheck) {
	if check = catalog.RulesCheck_RULES_CHECK_UNTRIED; w.rulesCheck != nil {
		check = *w.rulesCheck
	}
	return w.meta.Roster().RuleSet.GetRevision(), check
}
