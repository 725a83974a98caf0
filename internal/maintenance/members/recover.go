package members

import (
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// AcceptLoss has the metadata groups that the stores keep from starting go on from what
// they have. The groups that run are told too, because their writers may be using slabs
// whose records the others have lost. If no group is kept from starting, it does nothing.
// It refuses while a store speaks of a removal that this would undo: see [Operator.AcceptLossWith].
func (o Operator) AcceptLoss(ctx context.Context) error {
	return o.AcceptLossWith(ctx, meta.Verdicts{})
}

// AcceptLossWith is AcceptLoss with the operator's answers to such a refusal.
func (o Operator) AcceptLossWith(ctx context.Context, verdicts meta.Verdicts) error {
	known, term := o.Meta.Roster(), o.Meta.NewTerm(ctx, "")
	var reports []*inspect.Report
	o.inSteps(ctx, func() { reports = o.Reports(ctx, known.Nodes) })
	objections := inspect.Objections(known, reports)
	if len(objections) == 0 {
		return nil
	}
	for group, report := range objections {
		if group != roster.RootGroup && len(report.Voters) == 0 {
			continue // A shard without any replica stays as it is, and so do its slabs. The others need not wait for it for ever.
		}
		if away := inspect.FormerHolders(known, reports); len(report.Voters) == 0 && away != "" {
			return fmt.Errorf("%w: no meta node that answers has the root group: start those that may have held it at the time of these folders: %s", ErrRefused, away)
		}
		if !report.Founded || report.Objection == timeline.Objection_OBJECTION_OTHER_FOUNDING {
			return fmt.Errorf("%w: the meta nodes' folders know nothing of the stores' data, so going on would delete all of it", ErrRefused)
		}
	}
	if err := o.settleDoubts(ctx, known, reports, verdicts); err != nil {
		return err
	}
	if term.GivenUp() {
		return meta.ErrTooLate // The loss may not be the one that the operator was asked about.
	}
	errs := make([]error, len(reports))
	task.Each(o.Runtime, len(reports), len(reports), func(i int) {
		if len(reports[i].GetGroups()) > 0 {
			errs[i] = o.Meta.AcceptLoss(ctx, known.Nodes[i], reports[i].Incarnation, verdicts.Confirmed...)
		}
	})
	return errors.Join(errs...)
}

// inSteps keeps the wait for a node that is silent, as one usually is in a recovery, from counting as a stall
// of the request. That wait is short, and a pause of this gateway still counts.
func (o Operator) inSteps(ctx context.Context, ask func()) {
	waiting, done := context.WithCancel(ctx)
	task.All(o.Runtime, func() {
		defer done()
		ask()
	}, func() {
		task.Every(waiting, o.Runtime, sender.LongestStall, func() { sender.From(ctx).Progress() })
	})
}
