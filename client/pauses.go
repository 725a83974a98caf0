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

	mu sync.Mutex
	// leads has the most by which each address has been ahead of now. Behind a balancer, it stands for many clocks.
	leads map[int]time.Duration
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
	lead := date.Sub(c.now())
	if last, heard := c.leads[gateway]; heard && lead-last > leastPause {
		c.missed.Add(int64(lead - last))
	} else if !heard || lead > last {
		c.leads[gateway] = lead
	}
}
