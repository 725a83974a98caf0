package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

const datedKey = "dated"

// appendDated appends a line in a second of its own, and returns the query for that.
func (a *archive) appendDated(number int) (period string) {
	const margin = 200 * time.Millisecond
	since := time.Now().Add(margin + time.Second).Truncate(time.Second)
	time.Sleep(time.Until(since.Add(margin)))
	a.append(datedKey, fmt.Appendln(nil, "line", number))
	return "?since=" + since.UTC().Format(time.RFC3339) + "&until=" + time.Now().Add(margin).UTC().Format(time.RFC3339Nano)
}

// fillDated leaves a log whose extents all have later times than their bytes.
func (a *archive) fillDated() (periods []string) {
	periods = []string{a.appendDated(0), a.appendDated(1)}
	a.repack(datedKey, packed)
	a.overwrite(datedKey, 0, []byte("li"))
	return periods
}

// checkDated holds that old bytes may widen a read by time but are never left out, and that new ones are found exactly.
func (a *archive) checkDated(periods []string) {
	old := len(periods)
	periods = append(periods, a.appendDated(old), a.appendDated(old+1))
	for range 2 {
		for number, period := range periods {
			got := string(a.ask(a.Gateway(0), "GET", target(datedKey)+period, nil).Want(a.t, http.StatusOK).Body)
			if line := fmt.Sprintln("line", number); !strings.Contains(got, line) || number >= old && got != line {
				a.t.Fatalf("%s gives %q for %q", period, got, line)
			}
		}
		a.repack(datedKey, packed)
	}
}
