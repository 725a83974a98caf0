package repair

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

const (
	checkPause = 500 * time.Millisecond
	// Surveys are repeated this often, or up to ten times less often if they are
	// slow. No more: a survey also seems slow when its node was paused.
	troubledSurveyPause = 3 * time.Second
	quietSurveyPause    = 30 * time.Second
	// handover is how long a former leader's survey stands in for its successor's.
	handover = 5 * time.Second
	// patientsPerCheck bounds the repairs between two looks at the roster and the suspects.
	patientsPerCheck = 1024
)

// watch is what a node remembers about one shard between checks. Losing it only costs time.
type watch struct {
	*Repairer
	shard uint32

	lastLed, nextSuspects time.Duration
	suspects              suspectQueue

	surveyedAt             sight
	surveyTook, nextSurvey time.Duration
	// waiting is what the last survey found to mend, and has not been tried yet.
	waiting   waitingList
	mendedAny bool
	moves     mover
}

func (r *Repairer) watchShards(ctx context.Context) {
	watches := make([]watch, r.Meta.Shards())
	for i := range watches {
		watches[i] = watch{Repairer: r, shard: uint32(i + 1)}
	}
	task.Poll(ctx, r.Runtime, checkPause, len(watches), func(i int) func() {
		if !watches[i].due() {
			return nil
		}
		return func() { watches[i].check(ctx) }
	})
}

// due reports whether a check would have anything to do. It sends no message.
func (w *watch) due() bool {
	stores, now := w.observeStores(), w.Runtime.Elapsed()
	if _, leading := w.local.Leading(w.shard); !leading {
		w.nextSurvey, w.waiting, w.moves.plan, w.suspects = 0, nil, nil, suspectQueue{}
		if now-w.lastLed > handover {
			w.setHealth(w.shard, Health{})
		}
		return false
	}
	w.lastLed = now
	if w.suspectsDue(now) && w.suspects.unmended() == 0 && !w.hasSuspects(w.shard) {
		w.nextSuspects = now + troubledSurveyPause
	}
	return w.suspectsDue(now) || stores != w.surveyedAt || now >= w.nextSurvey || len(w.waiting) > 0 || w.moves.plan != nil
}

func (w *watch) suspectsDue(now time.Duration) bool {
	return now >= max(w.nextSuspects, w.suspects.restUntil)
}

func (w *watch) check(ctx context.Context) {
	now, began := w.observeStores(), w.Runtime.Elapsed()
	if w.suspectsDue(began) {
		w.nextSuspects = began + troubledSurveyPause
		if w.examineSuspects(ctx, w.shard, &w.suspects) {
			w.nextSurvey = 0
		}
		now = w.observeStores() // But not the time: suspects must not use up the pause in which moves are made.
	}
	switch {
	case now != w.surveyedAt || began >= w.nextSurvey:
		if err := w.surveyAnew(ctx, now); err != nil {
			w.logger.Debug("the survey failed", "shard", w.shard, "cause", err)
		} else if len(w.waiting) > 0 {
			w.mendNext(ctx)
		}
	case len(w.waiting) > 0:
		w.mendNext(ctx)
	case w.moves.advance(ctx, w.Repairer, w.shard):
		w.nextSurvey = 0
	}
}

func (w *watch) surveyAnew(ctx context.Context, now sight) error {
	began := w.Runtime.Elapsed()
	found, err := w.survey(ctx, w.shard, w.moves.patrolledTo)
	if err != nil {
		return err
	}
	w.setHealth(w.shard, Health{
		Epoch: now.epoch, Endangered: max(found.endangered, w.suspects.unmended()), Unreadable: found.unreadable,
		Remainders: found.plan.remainders, RebalancedRound: w.Health(w.shard).RebalancedRound,
	})
	now.round = found.plan.roster.Rebalance.GetRound()
	if now != w.surveyedAt {
		w.suspects.restUntil = 0 // The store that they wait for may be back.
	}
	w.surveyedAt, w.surveyTook = now, w.Runtime.Elapsed()-began
	w.waiting, w.mendedAny, w.moves.plan = found.waiting, false, found.plan
	if len(w.waiting) == 0 && (w.Health(w.shard).Endangered > 0 || found.plan.awaitsSlabs()) {
		w.rest(troubledSurveyPause, 10)
	} else {
		w.rest(quietSurveyPause, 100)
	}
	return nil
}

// rest puts off the next survey by a pause, or by so many times what the last one took.
func (w *watch) rest(pause, surveys time.Duration) {
	w.nextSurvey = w.Runtime.Elapsed() + min(max(pause, surveys*w.surveyTook), 10*pause)
}

// mendNext mends the slabs at the head of the waiting list.
func (w *watch) mendNext(ctx context.Context) {
	mended := w.mendAll(ctx, w.waiting.take(patientsPerCheck))
	w.mendedAny = w.mendedAny || mended > 0
	switch health := w.Health(w.shard); {
	case len(w.waiting) > 0:
		health.Endangered -= mended
		w.setHealth(w.shard, health)
	case w.mendedAny:
		w.nextSurvey = 0
	default:
		// Moves are made between surveys, so repairs that failed must not use up the pause.
		w.rest(troubledSurveyPause, 10)
	}
}
