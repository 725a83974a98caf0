package members

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// settleDoubts asks all meta nodes before any is told to go on, so that a refusal has changed nothing.
func (o Operator) settleDoubts(ctx context.Context, known *roster.Roster, reports []*inspect.Report, verdicts meta.Verdicts) error {
	if i := slices.IndexFunc(verdicts.Confirmed, func(subject string) bool { return slices.Contains(verdicts.Denied, subject) }); i >= 0 {
		return fmt.Errorf("%w: %.80q is both confirmed and denied", ErrRefused, verdicts.Confirmed[i])
	}
	doubts, errs := make([][]*meta.Doubt, len(reports)), make([]error, len(reports))
	o.inSteps(ctx, func() {
		task.Each(o.Runtime, len(reports), len(reports), func(i int) {
			if len(reports[i].GetGroups()) > 0 {
				doubts[i], errs[i] = o.Meta.Doubts(ctx, known.Nodes[i], reports[i].Incarnation, verdicts)
			}
		})
	})
	if i := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, meta.ErrUnfounded) }); i >= 0 {
		return fmt.Errorf("%w: nothing was done, as %w", ErrRefused, errs[i])
	} else if open := slices.Concat(doubts...); len(open) > 0 {
		return fmt.Errorf("%w: nothing was done, as the recovery may undo removals. Too few nodes speak of them to be believed:\n%s\n%s", ErrRefused, describeDoubts(open), adviceOnDoubts)
	}
	return errors.Join(errs...)
}

const adviceOnDoubts = `Run it again with --confirm-removal NAME for each that is true, and --deny-removal NAME for each that is not. ` +
	`A removal cannot be undone. A store that names a false one may have been taken over: stop it.`

func describeDoubts(doubts []*meta.Doubt) string {
	var lines []string
	for _, d := range doubts {
		what := "this node was removed"
		if strings.HasPrefix(d.Subject, meta.KeysOf) {
			what = "keys were revoked or rotated, or public prefixes closed, after those that the other stores know of"
		}
		lines = append(lines, fmt.Sprintf("  %s: %s says that %s", d.Subject, d.SaidBy, what))
	}
	slices.Sort(lines)
	return strings.Join(slices.Compact(lines), "\n")
}
