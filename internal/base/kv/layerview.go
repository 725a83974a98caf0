package kv

import "bytes"

// layerView reads a layer as it was at a number, over what lies under it.
type layerView struct {
	layer *layer
	at    uint64
	under Reader
}

// visible returns the version that the view sees of a key, if any. The caller holds the layer's mutex.
func (v *layerView) visible(newest int32) (version, bool) {
	for place := newest; place >= 0; place = v.layer.versions[place].older {
		if found := v.layer.versions[place]; found.number <= v.at {
			return found, true
		}
	}
	return version{}, false
}

// lookUp returns what the layer says of a key, if it has a say. If that is by a deleted range, it also returns the range's end.
func (v *layerView) lookUp(key []byte) (found version, rangeEnd []byte, decided bool) {
	l := v.layer
	l.mu.Lock()
	defer l.mu.Unlock()
	if newest, _, known := l.find(key); known {
		if found, decided = v.visible(newest); decided {
			return found, nil, true
		}
	}
	for _, r := range l.ranges {
		if r.number <= v.at && bytes.Compare(r.from, key) <= 0 && bytes.Compare(key, r.to) < 0 {
			return version{}, r.to, true
		}
	}
	return version{}, nil, false
}

func (v *layerView) Get(key []byte, use func(value []byte)) bool {
	found, _, decided := v.lookUp(key)
	if !decided {
		return v.under.Get(key, use)
	}
	if found.exists {
		use(found.value)
	}
	return found.exists
}

func neverSkipping(visit func(key, value []byte) bool) func(key, value []byte) ([]byte, bool) {
	return func(key, value []byte) ([]byte, bool) { return nil, visit(key, value) }
}

func (v *layerView) Scan(from, to []byte, visit func(key, value []byte) bool) {
	v.SkipScan(from, to, neverSkipping(visit))
}

// SkipScan merges the layer's keys into those from under it.
func (v *layerView) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	own, more := layerCursor{view: v, to: to}, true
	own.seek(from)
	var skippedTo []byte
	step := func(key, value []byte) {
		var skipTo []byte
		if skipTo, more = visit(key, value); skipTo != nil && more {
			if skippedTo = append(skippedTo[:0], skipTo...); own.valid && bytes.Compare(own.key, skippedTo) < 0 {
				own.seek(skippedTo)
			}
		}
	}
	stepOwn := func() {
		key, value := own.take()
		step(key, value)
	}
	v.under.SkipScan(from, to, func(key, value []byte) ([]byte, bool) {
		for more && own.valid && bytes.Compare(own.key, key) <= 0 {
			stepOwn()
		}
		if more && bytes.Compare(skippedTo, key) <= 0 {
			if _, rangeEnd, decided := v.lookUp(key); decided {
				v.layer.skipped.Add(1)
				return rangeEnd, true
			}
			step(key, value)
		}
		if bytes.Compare(skippedTo, key) > 0 {
			return bytes.Clone(skippedTo), more
		}
		return nil, more
	})
	for more && own.valid {
		stepOwn()
	}
}

// layerCursor stands at one of the keys that exist in a view's own layer. It holds no lock between its steps.
type layerCursor struct {
	view           *layerView
	to, key, value []byte
	valid          bool
	next           []byte
}

func (c *layerCursor) seek(from []byte) {
	l := c.view.layer
	l.mu.Lock()
	defer l.mu.Unlock()
	c.valid = false
	l.ascend(from, c.to, func(newest int32) bool {
		if found, _ := c.view.visible(newest); found.exists {
			c.key, c.value, c.valid = l.versions[newest].key, found.value, true
		} else {
			l.skipped.Add(1)
		}
		return !c.valid
	})
}

// take returns the present key and value, and moves on.
func (c *layerCursor) take() (key, value []byte) {
	key, value, c.next = c.key, c.value, append(append(c.next[:0], c.key...), 0)
	c.seek(c.next)
	return key, value
}
