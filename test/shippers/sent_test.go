//go:build tools

package shippers_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// request is what a shipper has sent once. Its status is zero while no gateway has answered.
type request struct {
	numbers []int
	status  int
	// sum tells bodies apart, also compressed ones.
	sum uint32
}

// ledger has the requests that were passed on to a gateway, in order.
type ledger struct {
	mu       sync.Mutex
	requests []request
}

var numberedLine = regexp.MustCompile(`line (\d+)\.`)

// note returns the function that takes the request's status.
func (l *ledger) note(body []byte) func(status int) {
	r := request{sum: crc32.ChecksumIEEE(body)}
	for _, line := range numberedLine.FindAllSubmatch(body, -1) {
		number, _ := strconv.Atoi(string(line[1])) // It is a few digits.
		r.numbers = append(r.numbers, number)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	index := len(l.requests)
	l.requests = append(l.requests, r)
	return func(status int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.requests[index].status = status
	}
}

func (l *ledger) sent() []request {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.requests)
}

// checkAsSent wants a file to be exactly the requests of a shipper that waits for each: those with a 2xx once each and in order, none with
// a 4xx, and any other at most once, whole, and not before its time. So every line that is out of order or doubled is the shipper's doing.
func checkAsSent(stored []int, sent []request) error {
	var acknowledged, doubtful []int
	for i, r := range sent {
		if class := r.status / 100; class == 2 {
			acknowledged = append(acknowledged, i)
		} else if class != 4 && len(r.numbers) > 0 {
			doubtful = append(doubtful, i)
		}
	}
	explained := 0
	var explains func(at int, acknowledged, doubtful []int) bool
	explains = func(at int, acknowledged, doubtful []int) bool {
		standsHere := func(i int) bool {
			return slices.Equal(stored[at:min(at+len(sent[i].numbers), len(stored))], sent[i].numbers)
		}
		if explained = max(explained, at); len(acknowledged) == 0 && at == len(stored) {
			return true
		} else if len(acknowledged) > 0 && standsHere(acknowledged[0]) && explains(at+len(sent[acknowledged[0]].numbers), acknowledged[1:], doubtful) {
			return true
		}
		for d, i := range doubtful {
			isRepeat := slices.ContainsFunc(doubtful[:d], func(earlier int) bool { return slices.Equal(sent[earlier].numbers, sent[i].numbers) })
			if (len(acknowledged) == 0 || i < acknowledged[0]) && !isRepeat && standsHere(i) &&
				explains(at+len(sent[i].numbers), acknowledged, slices.Delete(slices.Clone(doubtful), d, d+1)) {
				return true
			}
		}
		return false
	}
	if !explains(0, acknowledged, doubtful) {
		return fmt.Errorf("the requests explain %d stored lines of %d, and not those that follow: %v", explained, len(stored), stored[explained:min(explained+20, len(stored))])
	}
	return nil
}

// checkReordered is checkComplete for a shipper that may send its lines in another order than it has read them.
func checkReordered(stored []int, sent []request, written int) error {
	return errors.Join(checkComplete(slices.Sorted(slices.Values(stored)), written), checkAsSent(stored, sent))
}

func TestTheCheckOfWhatWasSent(t *testing.T) {
	sent := []request{{[]int{0, 1}, 404, 0}, {[]int{2}, 200, 0}, {[]int{3, 4}, 503, 0}, {[]int{4}, 200, 0}, {[]int{3}, 200, 0}}
	for isRight, all := range map[bool][][]int{
		true:  {{2, 4, 3}, {2, 3, 4, 4, 3}, {2, 4, 3, 3, 4}},
		false: {{2, 3, 4}, {2, 4}, {2, 4, 4, 3}, {2, 3, 4, 3}, {3, 4, 2, 4, 3}, {0, 1, 2, 4, 3}, {2, 3, 4, 3, 4, 4, 3}},
	} {
		for _, stored := range all {
			if err := checkAsSent(stored, sent); (err == nil) != isRight {
				t.Errorf("%v gives %v", stored, err)
			}
		}
	}
}

// After two failures in a row, rsyslog sends the rest of a batch before the line that failed again.
func TestRsyslogsLinesAreStoredExactlyAsItSendsThem(t *testing.T) {
	reordering := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return !k.reorders })
	forKinds(t, reordering, func(t *testing.T, cluster *testcluster.Cluster, k kind) {
		const written = 200
		cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+k.name, []byte(oneFile)).Want(t, 200)
		b := newBalancer(t, cluster.Gateways)
		b.breaks.Store(2)
		s := k.start(t, b, cluster.Token)
		s.write(t, 0, written)
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			return checkReordered(storedNumbers(t, cluster.Gateway(0), s), b.sent(), written)
		})
		t.Logf("it has sent %.200s", fmt.Sprint(b.sent()))
	})
}

// oneFile keeps a line that is sent late from going to the file of an earlier hour.
const oneFile = `{"ingest_key": "logs/{service}/all.log"}`
