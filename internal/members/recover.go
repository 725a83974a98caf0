package members

import (
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/config"
	"fernhill.example/quarry/internal/inspect"
	"fernhill.example/quarry/internal/task"
	"fernhill.example/quarry/internal/timeline"
)

// AcceptLoss has the metadata groups that the stores keep from starting go on from what
// they have. The groups that run are told too, because their writers may be using slabs
// whose records the others have lost. If no group is kept from starting, it does nothing.
func (o Operator) AcceptLoss(ctx context.Context) error {
	metas := o.Meta.Roster().WithRole(config.Meta)
	reports := o.Reports(ctx, metas)
	objections := inspect.Objections(reports)
	if len(objections) == 0 {
		return nil
	}
	for _, report := range objections {
		if report.Objection == timeline.Objection_OBJECTION_OTHER_FOUNDING {
			return fmt.Errorf("%w: the meta nodes' folders know nothing of the stores' data, so going on would delete all of it", ErrRefused)
		}
	}
	errs := make([]error, len(metas))
	task.Each(o.Runtime, len(metas), len(metas), func(i int) {
		if reports[i] != nil {
			errs[i] = o.Meta.AcceptLoss(ctx, metas[i])
		}
	})
	return errors.Join(errs...)
}
