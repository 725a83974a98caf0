package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// An id gives a point both its place in the history and its time. So a round goes by the cluster's clock if its host's
// is off. If an id lies in the future all the same, later ones must sort behind it, and their times go into the names of empty objects.

// clockSlack is how far two clocks may differ and both count as right. A gateway tells its time in whole seconds.
const clockSlack = 3 * time.Second

func (a *Archive) now() time.Time { return a.hostTime().Add(time.Duration(a.skew.Load())) }

// setClock takes the time that a gateway has told since the host's time of asking, and returns how far the clocks differ.
// It keeps to the host's if the gateway's is slower, and would put a new point before the newest.
func (a *Archive) setClock(asked, told time.Time, newest id) time.Duration {
	answered := a.hostTime()
	skew := told.Add(time.Second).Sub(answered) // A point that is dated too early could be restored with later changes.
	if told.IsZero() || told.After(asked.Add(-clockSlack)) && told.Before(answered.Add(clockSlack)) {
		skew = 0
	}
	if skew < 0 && told.Add(clockSlack).Before(newest.time()) {
		a.skew.Store(0)
	} else {
		a.skew.Store(int64(skew))
	}
	return skew.Abs()
}

// timeOf returns a time by which the newest point was finished.
func (a *Archive) timeOf(newest id) time.Time {
	if now := a.now(); newest.time().After(now.Add(clockSlack)) {
		return now.UTC().Truncate(time.Millisecond)
	}
	return newest.time()
}

// date precedes the index of a point, and notes the time unless the id has it.
func (a *Archive) date(ctx context.Context, point id) error {
	now := a.now()
	if !point.time().After(now.Add(clockSlack)) {
		return nil
	}
	return a.store.Put(ctx, fmt.Sprintf("%s/%s_%s", dateFolder, point, now.UTC().Format(idTime)), nil)
}

// datedPoint is a point that is kept.
type datedPoint struct {
	id       id
	finished time.Time
}

// readPoints returns them oldest first. One whose time is later than the next one's counts as finished just before that.
func (a *Archive) readPoints(ctx context.Context) (_ *history, points []datedPoint, _ error) {
	h, err := a.readHistory(ctx)
	if err != nil {
		return nil, nil, err
	}
	names, err := a.store.List(ctx, dateFolder)
	dates := map[id]time.Time{}
	for _, name := range names {
		point, text, _ := strings.Cut(name, "_")
		if date, err := time.Parse(idTime, text); err == nil {
			dates[id(point)] = date
		}
	}
	for _, i := range slices.Backward(h.points()) {
		finished, noted := dates[i]
		if !noted {
			finished = i.time()
		}
		if len(points) > 0 && finished.After(points[len(points)-1].finished) {
			finished = points[len(points)-1].finished.Add(-time.Millisecond)
		}
		points = append(points, datedPoint{i, finished})
	}
	slices.Reverse(points)
	return h, points, err
}

// setClock comes at the start of a round, and again before its point, as the host's may have been set meanwhile.
func (r *round) setClock(ctx context.Context) error {
	asked := r.Archive.hostTime()
	told, err := r.Client.Time(ctx)
	if err != nil {
		return err
	}
	skew := r.Archive.setClock(asked, told, r.chain.newestPoint)
	if skew > time.Minute && !r.toldOfClock {
		r.Warn(fmt.Errorf("the clocks of this host and of the cluster differ by %v, so set them right", skew.Round(time.Second)))
	}
	r.toldOfClock = skew > time.Minute
	return nil
}
