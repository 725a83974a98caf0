package rig

import "time"

// Cut drops all that one node sends to another. The way back stays open.
func (c *Cluster) Cut(from, to string) { c.network.Cut(from, to) }

// Heal undoes every Cut.
func (c *Cluster) Heal() { c.network.Heal() }

// Isolate cuts a node off from all others, both ways.
func (c *Cluster) Isolate(name string) {
	for other := range c.Processes {
		c.Cut(name, other)
		c.Cut(other, name)
	}
}

// DelayFrom holds back all that a node sends to the others.
func (c *Cluster) DelayFrom(name string, extra time.Duration) {
	for other := range c.Processes {
		if other != name {
			c.network.Delay(name, other, extra)
		}
	}
}

// DelayBetween holds back all that two nodes send to each other.
func (c *Cluster) DelayBetween(one, other string, extra time.Duration) {
	c.network.Delay(one, other, extra)
	c.network.Delay(other, one, extra)
}

// SetRoundTrips has each way of each link take between half of the one time and half of the other.
func (c *Cluster) SetRoundTrips(shortest, longest time.Duration) {
	c.network.Conditions.ShortestDelay, c.network.Conditions.LongestDelay = shortest/2, longest/2
}
