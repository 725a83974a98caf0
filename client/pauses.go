package client

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// leastPause is far more than the error of a Date, and far less than the life of an idempotency key.
const leastPause = 30 * time.Second

// clock ages the writes that are in doubt. While a virtual machine is paused both of its clocks stand
// still, so this adds the time by which a gateway's Date has moved on further than they have.
type clock struct {
	missed atomic.Int64

	mu    sync.Mutex
	leads map[int]lead
}

// lead is the most by which an address has lately been ahead of now. Behind a balancer, it stands for many clocks.
type lead struct {
	by      time.Duration
	heardAt time.Time
}

func (c *clock) now() time.Time { return time.Now().Add(time.Duration(c.missed.Load())) }

// hear takes in a gateway's answer.
func (c *clock) hear(gateway int, answer *http.Response) {
	date, err := http.ParseTime(answer.Header.Get("Date"))
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	by := date.Sub(c.now())
	switch last, heard := c.leads[gateway]; {
	case heard && by-last.by > leastPause:
		c.missed.Add(int64(by - last.by))
		c.leads[gateway] = lead{last.by, time.Now()}
	case !heard || last.by-by < leastPause || time.Since(last.heardAt) > leastPause: // One of the clocks may have been set.
		c.leads[gateway] = lead{by, time.Now()}
	}
}
