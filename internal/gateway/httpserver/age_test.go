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

// The stores are slower than the sender for hours. Summed up, the waits would date the last byte before all
// tombstones, and the upload would be dropped if its sender does not wait for the answer.
func TestOnlyTheLatestWaitsDateTheEndOfALongBody(t *testing.T) {
	const reads, readBytes = 10000, 8 << 20
	now, a := time.Now(), &age{}
	for i := range reads {
		if a.note(tcp.Arrival{At: now.Add(time.Duration(i+1-reads) * time.Second), Waited: time.Second, Bytes: readBytes}); i == 0 {
			a.begin()
		}
	}
	if _, last := a.Ages(); last < 4*time.Second || last > time.Since(now)+time.Minute || a.stale() {
		t.Errorf("its last byte is %v old, and stale is %v", last, a.stale())
	}
}

func TestARequestsHeadKeepsItsDate(t *testing.T) {
	now, a := time.Now(), &age{}
	a.note(tcp.Arrival{At: now.Add(-time.Minute)})
	a.begin()
	a.note(tcp.Arrival{At: now})
	if head := a.HeadAge(); head < time.Minute || head > time.Minute+time.Since(now) {
		t.Errorf("its head is %v old", head)
	}
}

func TestARequestIsNoOlderThanTheBytesBeforeIt(t *testing.T) {
	now, a := time.Now(), &age{secured: true}
	idleSince := now.Add(-time.Hour)
	a.note(tcp.Arrival{At: now, After: idleSince})
	a.begin()
	a.note(tcp.Arrival{At: now, Waited: time.Second, After: idleSince, PeerLeft: true})
	a.begin()
	if first, _ := a.Ages(); first > time.Since(now)+time.Second {
		t.Errorf("the second request began %v ago", first)
	}
}

// The gateway has been running, and has waited on the empty socket, until 60 ms ago.
func TestAShortStallDoesNotBackdateARequestOnAnIdleConnection(t *testing.T) {
	const stall = 60 * time.Millisecond
	now, a := time.Now(), &age{secured: true}
	a.note(tcp.Arrival{At: now.Add(-stall), Waited: stall, After: now.Add(-check), PeerLeft: true})
	a.begin()
	if first, _ := a.Ages(); first-a.Leeway() > time.Since(now)+stall+longWait {
		t.Errorf("it began %v ago", first-a.Leeway())
	}
}

// The kernel's dates of the same bytes differ a little from read to read. No request may be superseded by the one before it.
func TestRequestsBehindTheEndOfTLSKeepTheirOrder(t *testing.T) {
	now, a := time.Now(), &age{secured: true}
	var placed time.Time
	for _, at := range []time.Time{now, now.Add(-2 * tcp.ArrivalError), now} {
		a.note(tcp.Arrival{At: at, Waited: time.Second, After: now.Add(-time.Minute), PeerLeft: true})
		if a.begin(); a.headSent.Before(placed) {
			t.Errorf("a head was sent %v before the last request began", placed.Sub(a.headSent))
		}
		placed = a.began.Add(a.Leeway())
	}
}
