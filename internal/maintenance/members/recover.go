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
func (o Operator) AcceptLoss(ctx context.Context) error {
	known, term := o.Meta.Roster(), o.Meta.NewTerm(ctx, "")
	reports := o.reportsInSteps(ctx, known.Nodes)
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
	if term.GivenUp() {
		return meta.ErrTooLate // The loss may not be the one that the operator was asked about.
	}
	errs := make([]error, len(reports))
	task.Each(o.Runtime, len(reports), len(reports), func(i int) {
		if len(reports[i].GetGroups()) > 0 {
			errs[i] = o.Meta.AcceptLoss(ctx, known.Nodes[i], reports[i].Incarnation)
		}
	})
	return errors.Join(errs...)
}

// reportsInSteps keeps the wait for a node that is silent, as one usually is in a recovery, from counting as a stall
// of the request. That wait is short, and a pause of this gateway still counts.
func (o Operator) reportsInSteps(ctx context.Context, nodes []*roster.Node) (reports []*inspect.Report) {
	waiting, done := context.WithCancel(ctx)
	task.All(o.Runtime, func() {
		defer done()
		reports = o.Reports(ctx, nodes)
	}, func() {
		task.Every(waiting, o.Runtime, sender.LongestStall, func() { sender.From(ctx).Progress() })
	})
	return reports
}
