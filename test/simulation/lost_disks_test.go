package simulation

import (
	"testing"
	"time"
)

func TestOnlyLossesThatOverlapExcuseAStop(t *testing.T) {
	const second = time.Second
	faults := []*disturbance{{during: interval{0, 10 * second}}, {during: interval{30 * second, 50 * second}}, {during: interval{90 * second, never}}}
	for name, c := range map[string]struct {
		wholeAt []time.Duration
		until   time.Duration
		healed  bool
	}{
		"one fault after another": {until: 45 * second},
		"whole before the first":  {wholeAt: []time.Duration{second}, until: 45 * second},
		"whole in between":        {wholeAt: []time.Duration{20 * second}, until: 45 * second, healed: true},
		"left alone in between":   {until: 95 * second, healed: true},
	} {
		r := &record{disturbances: faults, wholeAt: c.wholeAt}
		if healed := r.healedWithin(interval{5 * second, c.until}); healed != c.healed {
			t.Errorf("%s: healed is %v", name, healed)
		}
	}
}

func TestAStopIsDatedByTheRequestThatMetItOrElseByTheLastAnswer(t *testing.T) {
	const second = time.Second
	r := &record{operations: []*operation{{kind: kindRead, during: interval{second, 2 * second}, answered: 1}}}
	if at := r.unansweredSince(time.Minute); at != 2*second {
		t.Errorf("with no request after the last answer, the stop began at %v", at)
	}
	r.operations = append(r.operations, &operation{kind: kindRead, during: interval{40 * second, never}})
	if at := r.unansweredSince(time.Minute); at != 40*second {
		t.Errorf("with an unanswered request, the stop began at %v", at)
	}
}
