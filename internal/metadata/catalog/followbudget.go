package catalog

import "slices"

// A file follows all the changes of rules that it has missed as soon as it is loaded (rulechanges.go), and there may be
// thousands. So that work has a budget of its own in each log entry, and in each query. Once it is used up,
// commands on files that are still behind are turned away, and sweeps and pages end early.

// namesPerRecord can be checked against a change in the time that it takes to read its record.
const namesPerRecord = 16

// followBudget is what one log entry or query has spent on following.
type followBudget struct {
	spent      int
	turnedAway []uint64
}

// chargeFollowing counts one file's work. A few records are free, so that an ordinary change of rules delays nobody.
func (t *ruleTable) chargeFollowing(records int) {
	t.budget.spent += max(records-t.Limits.FreeExtents, 0)
}

// followedEnough is never true in a log that was written before there was this budget.
func (t *ruleTable) followedEnough() bool {
	return t.summary.BudgetsFollowing && t.budget.spent >= t.Limits.Budget
}

// filesAllowed returns how many of some files may be loaded, if each has missed all changes.
func (t *ruleTable) filesAllowed(wanted int) int {
	switch each := int(t.pendingRecords()) - t.Limits.FreeExtents; {
	case t.followedEnough():
		return 0
	case t.summary.BudgetsFollowing && each > 0:
		return min(wanted, 1+(t.Limits.Budget-t.budget.spent)/each)
	default:
		return wanted
	}
}

// affordFollowing keeps to its first refusal of a file, so that no append overtakes one that was turned away.
func (t *entryTable) affordFollowing(file uint64) bool {
	budget := &t.rules.budget
	switch {
	case !t.rules.followedEnough():
		return true
	case slices.Contains(budget.turnedAway, file):
		return false
	case t.behindRules(t.records.get(t.r, file)):
		budget.turnedAway = append(budget.turnedAway, file)
		return false
	}
	return true
}
