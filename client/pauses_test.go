package client

import (
	"net/http"
	"testing"
	"time"
)

func TestGatewaysWithTwoClocksBehindOneAddressAgeNoWrite(t *testing.T) {
	const apart = 5 * time.Minute
	c := clock{leads: map[int]lead{}}
	for answer := range time.Duration(20) {
		c.hear(0, &http.Response{Header: http.Header{"Date": {time.Now().Add(answer % 2 * apart).UTC().Format(http.TimeFormat)}}})
	}
	if gained := time.Until(c.now()); gained > apart+leastPause {
		t.Errorf("the clock has gained %v", gained)
	}
}

func TestAPauseIsSeenAfterAClockWasSetBack(t *testing.T) {
	const pause = 15 * time.Minute
	c := clock{leads: map[int]lead{0: {pause, time.Now().Add(-time.Minute)}}}
	for _, ahead := range []time.Duration{0, pause} {
		c.hear(0, &http.Response{Header: http.Header{"Date": {time.Now().Add(ahead).UTC().Format(http.TimeFormat)}}})
	}
	if gained := time.Until(c.now()); gained < pause-leastPause {
		t.Errorf("the clock has gained %v", gained)
	}
}
