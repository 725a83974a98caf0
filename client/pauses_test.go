package client

import (
	"net/http"
	"testing"
	"time"
)

func TestGatewaysWithTwoClocksBehindOneAddressAgeNoWrite(t *testing.T) {
	const apart = 5 * time.Minute
	c := clock{leads: map[int]time.Duration{}}
	for answer := range time.Duration(20) {
		c.hear(0, &http.Response{Header: http.Header{"Date": {time.Now().Add(answer % 2 * apart).UTC().Format(http.TimeFormat)}}})
	}
	if gained := time.Until(c.now()); gained > apart+leastPause {
		t.Errorf("the clock has gained %v", gained)
	}
}
