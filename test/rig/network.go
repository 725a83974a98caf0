package rig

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
