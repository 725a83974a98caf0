package flow

// Split moves a part of a claim into a new one. While a key has a claim that never waits, its others grow only within its share.
func (c *Claim) Split(weight int64) Claim {
	c.held -= weight
	return Claim{limit: c.limit, key: c.key, held: weight}
}
