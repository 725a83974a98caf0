package promise

import (
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// tellOfAPeriod reads the second of two appends.
func (s *story) tellOfAPeriod() {
	s.PeriodReads = []history.PeriodRead{{
		Since: time.Minute, Until: time.Hour, Repacked: true, Status: http.StatusOK, From: 5, To: 9, Sound: true,
		Appends: []history.DatedAppend{{To: 5}, {From: 5, To: 9, Call: 2 * time.Minute, Return: 2 * time.Minute}},
	}}
}
