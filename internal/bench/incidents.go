package bench

import (
	"errors"
	"sync"

	"fernhill.example/quarry/internal/bench/ledger"
)

const (
	maxExamples    = 5
	rightCondition = "every answer is right"
)

// incidents counts errors and keeps the first few.
type incidents struct {
	mu       sync.Mutex
	count    int
	examples []error
}

func (i *incidents) add(err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.count++; len(i.examples) < maxExamples {
		i.examples = append(i.examples, err)
	}
}

// observe files an error, if any, that does not end the scenario.
func (s *session) observe(err error) { s.file(err, &s.failed) }

// observeRead is observe for a read that goes alongside writes.
func (s *session) observeRead(err error) { s.file(err, &s.failedReads) }

func (s *session) file(err error, failures *incidents) {
	switch {
	case err == nil:
	case errors.Is(err, ledger.ErrWrong):
		s.wrong.add(err)
	default:
		failures.add(err)
	}
}

// conclude adds the condition that all scenarios share, given how this one ended.
func (s *session) conclude(outcome error) {
	if errors.Is(outcome, ledger.ErrWrong) {
		s.wrong.add(outcome)
	}
	for _, err := range s.failed.examples {
		s.report.note("failed: %v", err)
	}
	for _, err := range s.failedReads.examples {
		s.report.note("a read failed: %v", err)
	}
	for _, err := range s.wrong.examples {
		s.report.note("%v", err)
	}
	s.report.WrongAnswers = s.wrong.count
	if outcome == nil {
		s.report.require(rightCondition, s.wrong.count == 0, "%d wrong", s.wrong.count)
	} else {
		s.report.require(rightCondition, false, "%d wrong, and the run did not finish", s.wrong.count)
	}
}
