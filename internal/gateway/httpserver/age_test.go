package httpserver

import (
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/tcp"
)

func TestARequestIsDatedByWhenItWasSent(t *testing.T) {
	now := time.Now()
	ago := func(minutes time.Duration) time.Time { return now.Add(-minutes * time.Minute) }
	const minute = time.Minute
	for name, c := range map[string]struct {
		secured     bool
		reads       []tcp.Arrival
		first, last time.Duration
		stale       bool
	}{
		"a slow sender":         {reads: []tcp.Arrival{{At: ago(30)}, {At: ago(0)}}, first: 30 * minute},
		"unread":                {reads: []tcp.Arrival{{At: ago(5), Waited: 5 * minute}, {At: ago(5), Waited: 5 * minute}}, first: 5 * minute, last: 5 * minute},
		"held up by the window": {reads: []tcp.Arrival{{At: ago(15), Waited: 15 * minute}, {At: ago(0)}}, first: 15 * minute, last: 15 * minute, stale: true},
		"behind the end of TLS": {
			secured: true, reads: []tcp.Arrival{{At: ago(1), Waited: minute, After: ago(6), PeerLeft: true}}, first: 6 * minute, last: minute + longWait,
		},
		"just behind the end of TLS": {
			secured: true, reads: []tcp.Arrival{{At: ago(0), Waited: time.Millisecond, After: ago(1), PeerLeft: true}}, first: minute, last: longWait,
		},
		"over TLS, by a sender that does not wait": {
			secured: true, reads: []tcp.Arrival{{At: ago(1), Waited: minute, After: ago(1), PeerLeft: true}}, first: minute, last: minute,
		},
	} {
		a := &age{secured: c.secured}
		for i, read := range c.reads {
			if a.note(read); i == 0 {
				a.begin()
			}
		}
		first, last := a.Ages()
		slack := time.Since(now) + tcp.ArrivalError
		if first < c.first || first > c.first+slack || last < c.last || last > c.last+slack || a.stale() != c.stale {
			t.Errorf("%s: its ages are %v and %v, and stale is %v", name, first, last, a.stale())
		}
	}
}
