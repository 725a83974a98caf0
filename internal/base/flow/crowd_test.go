package flow

import (
	"testing"
	"time"
)

// After a stop, the clients catch up with all their connections, which is a crowd.
func TestAStopIsNoMeasureOfWhatCanBeServed(t *testing.T) {
	const perMillisecond, connections, resumed = 8, 8192, 40 * time.Second
	for _, stop := range []time.Duration{5 * time.Second, 12 * time.Second, 24 * time.Second} {
		var o overload
		var began []time.Duration
		probes := 0
		for now := time.Millisecond; now < resumed+20*time.Second; now += time.Millisecond {
			for room := min(connections-len(began), 6+int(now/resumed)*connections); room > 0 && o.hasRoom(now); room-- {
				o.begin(now, 1)
				began = append(began, now)
			}
			stopped := now >= resumed-stop && now < resumed
			for n := 0; !stopped && n < perMillisecond && len(began) > 0 && now-began[0] >= 15*time.Millisecond; n++ {
				if o.end(now, now-began[0], 1) {
					o.judge(now, time.Unix(0, int64(now)), 1)
				}
				began = began[1:]
			}
			if o.probe.limit == 0 || o.probe.began != now || now < resumed {
				continue
			}
			if probes++; o.probe.served < 700*perMillisecond || o.probe.latency > 2*time.Second {
				t.Errorf("%v after a stop of %v, a probe goes by %.0f writes a second that take %v", now-resumed, stop, o.probe.served, o.probe.latency)
				break
			}
		}
		if probes == 0 {
			t.Errorf("the crowd after a stop of %v was never probed", stop)
		}
	}
}
