package httpserver

import (
	"testing"
	"testing/synctest"
	"time"

	"fernhill.example/quarry/internal/base/tcp"
	"fernhill.example/quarry/test/knownbug"
)

// behindTheEndOfTLS has a gateway run for a minute and stand still for a pause. It then finds a request on
// an idle connection, whose client left a moment ago. It returns when the pause began.
func behindTheEndOfTLS(pause time.Duration) (a *age, paused time.Time) {
	a = &age{secured: true, pulse: &pulse{}}
	release := a.pulse.use()
	time.Sleep(time.Minute)
	release()
	paused = time.Now()
	time.Sleep(pause)
	a.pulse.beat()
	a.note(tcp.Arrival{At: time.Now().Add(-tcp.ArrivalError), Waited: tcp.ArrivalError, After: paused.Add(-check), PeerLeft: true})
	a.begin()
	time.Sleep(2 * beatPause)
	return a, paused
}

func TestARequestBehindTheEndOfTLSIsAsOldAsThePause(t *testing.T) {
	for _, pause := range []time.Duration{3 * tcp.ArrivalError, 3 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			a, paused := behindTheEndOfTLS(pause)
			if early := a.HeadAge() - time.Since(paused); early < 0 || early > longWait {
				t.Errorf("%v: its head is dated %v before the pause", pause, early)
			}
			placed := a.placed
			if early := paused.Add(pause).Sub(placed); early > longWait+tcp.ArrivalError {
				t.Errorf("%v: it is placed %v before the end of the pause", pause, early)
			}
			a.begin()
			if a.HeadAge() > time.Since(placed) || a.HeadAge()+a.HeadLeeway() < time.Since(paused) {
				t.Errorf("%v: the next one's head is %v old, and %v more for other gateways", pause, a.HeadAge(), a.HeadLeeway())
			}
		})
	}
}

// The request came at the beginning of the pause, and its client gave up at the end. Another came in the middle.
func TestARequestThatWasGivenUpLateSupersedesNoLaterOne(t *testing.T) {
	knownbug.Open(t, "tls-request-is-dated-by-its-clients-leaving")
	synctest.Test(t, func(t *testing.T) {
		const pause = 2 * time.Second
		if a, paused := behindTheEndOfTLS(pause); a.placed.After(paused.Add(pause / 2)) {
			t.Errorf("it is placed %v after it came", a.placed.Sub(paused))
		}
	})
}

func TestARequestThatWaitsForItsTurnIsNotDatedToItsConnectionsIdleTime(t *testing.T) {
	for _, secured := range []bool{false, true} {
		for _, wait := range []time.Duration{8 * time.Second, staleAge} {
			synctest.Test(t, func(t *testing.T) {
				a := &age{secured: secured, pulse: &pulse{}}
				release, idle := a.pulse.use(), time.Now()
				time.Sleep(3 * time.Second)
				a.note(tcp.Arrival{At: time.Now(), After: idle, PeerLeft: true})
				time.Sleep(wait)
				a.begin()
				a.endRequest(func() bool { return true })
				if early := a.HeadAge() + a.HeadLeeway() - wait; early > longWait {
					t.Errorf("TLS %v, after %v: its head is dated %v early", secured, wait, early)
				}
				release()
				time.Sleep(2 * beatPause)
			})
		}
	}
}
