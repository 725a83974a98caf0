package httpserver

import (
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

// Three puts lay unread, and only the date of the last is known.
func TestAPipelinedWriteFollowsOnlyOneThatHasChangedItsName(t *testing.T) {
	for first, follows := range map[string]bool{"name": true, "other": false, "name?refused": false} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			l, client := listen(t)
			_, _ = io.WriteString(client, writeWithLength("PUT", first, 1)+writeWithLength("PUT", "name?second", 1))
			time.Sleep(cutLasts)
			resumed, dated := time.Now(), make(chan time.Time, 1)
			_, _ = io.WriteString(client, wholePut)
			serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				NameWrite(r, r.URL.Path)
				if _, _ = io.Copy(io.Discard, r.Body); r.URL.RawQuery == "refused" {
					sender.NoteRefused(r.Context())
				} else if r.URL.RawQuery == "second" {
					dated <- time.Now().Add(-sender.From(r.Context()).Ages().InTurn)
				}
			}))
			if early := resumed.Sub(<-dated); (early < cutLasts/2) != follows {
				t.Errorf("the second put is dated %v before the third", early)
			}
		})
	}
}

// Another connection's put lay unread too, and may have come between the two.
func TestAPipelinedWriteFollowsNoneBeyondARival(t *testing.T) {
	t.Parallel()
	l, client := listen(t)
	_, _ = io.WriteString(client, writeWithLength("PUT", "name?first", 1)+writeWithLength("PUT", "name?second", 1))
	time.Sleep(cutLasts / 2)
	_, _ = io.WriteString((&site{t: t, address: l.Addr().String()}).dial(), writeWithLength("PUT", "name?rival", 1))
	time.Sleep(cutLasts)
	resumed, dated, rivalled := time.Now(), make(chan time.Time, 1), make(chan struct{})
	_, _ = io.WriteString(client, wholePut)
	serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "first" {
			<-rivalled
		}
		switch NameWrite(r, r.URL.Path); r.URL.RawQuery {
		case "rival":
			close(rivalled)
		case "second":
			dated <- time.Now().Add(-sender.From(r.Context()).Ages().InTurn)
		}
	}))
	if early := resumed.Sub(<-dated); early < cutLasts {
		t.Errorf("the second put is dated only %v before the third", early)
	}
}

func TestOnlyTheGatewaysWaitsCountAsStalls(t *testing.T) {
	const long = 2 * sender.LongestStep
	for waiter, counts := range map[string]bool{"client": false, "handler": true, "listener": true} {
		t.Run(waiter, func(t *testing.T) {
			t.Parallel()
			waitIn := func(place string) {
				if place == waiter {
					time.Sleep(long)
				}
			}
			l, client := listen(t)
			_, _ = io.WriteString(client, wholePut[:len(wholePut)-1])
			waitIn("listener")
			stalls := make(chan time.Duration, 1)
			serve(t, l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				waitIn("handler")
				_, _ = io.Copy(io.Discard, r.Body)
				stalls <- sender.From(r.Context()).Progress()
			}))
			waitIn("client")
			_, _ = io.WriteString(client, "y")
			if stalled := <-stalls; (stalled >= long*9/10) != counts {
				t.Errorf("it has stalled for %v", stalled)
			}
		})
	}
}
