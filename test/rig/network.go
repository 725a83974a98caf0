package rig

// Cut drops all that one node sends to another. The way back stays open.
func (c *Cluster) Cut(from, to string) { c.network.Cut(from, to) }

// Heal undoes every Cut.
func (c *Cluster) Heal() { c.network.Heal() }
