package content

// Content is the bytes of a file, or of a part of one. It is immutable, and
// its zero value is empty.
type Content struct {
	runs []run
	size int64
}

// A run is a stretch of one write's payload.
type run struct {
	write        uint64
	from, length int64
}

// Size returns the length in bytes.
func (c Content) Size() int64 { return c.size }

// Slice returns as much of the range as exists.
func (c Content) Slice(offset, length int64) Content {
	var part Content
	at := int64(0)
	for _, r := range c.runs {
		first, end := max(offset, at), min(offset+length, at+r.length)
		part.add(run{write: r.write, from: r.from + first - at, length: end - first})
		at += r.length
	}
	return part
}

// Resize cuts the content to the size, or fills it up with zeros.
func (c Content) Resize(size int64) Content {
	resized := c.Slice(0, size)
	resized.add(run{write: zeros, length: size - resized.size})
	return resized
}

// Overwrite lays a write's payload over the content, which grows if it must.
func (c Content) Overwrite(offset int64, write uint64, length int64) Content {
	changed := c.Resize(offset)
	changed.add(run{write: write, length: length})
	for _, r := range c.Slice(offset+length, c.size).runs {
		changed.add(r)
	}
	return changed
}

// Digest is equal for equal bytes, however they were put together.
func (c Content) Digest() uint64 {
	digest := uint64(0)
	for _, r := range c.runs {
		for _, word := range [...]uint64{r.write, uint64(r.from), uint64(r.length)} {
			digest = (digest + word + 1) * 0x9e3779b97f4a7c15
			digest ^= digest >> 29
		}
	}
	return digest
}

// add keeps runs as long as they can be, which Digest relies on.
func (c *Content) add(next run) {
	if next.length <= 0 {
		return
	}
	c.size += next.length
	uniform := next.write == zeros || next.write == garbage
	if uniform {
		next.from = 0
	}
	if len(c.runs) > 0 {
		last := &c.runs[len(c.runs)-1]
		if last.write == next.write && (uniform || last.from+last.length == next.from) {
			last.length += next.length
			return
		}
	}
	c.runs = append(c.runs, next)
}
