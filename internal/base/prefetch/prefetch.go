// Package prefetch asks the processor for memory that is about to be used.
//
// A request's memory has left the caches whenever its next step is due, as thousands of others have come between, and it
// was last used on another core. Each first touch then costs a few hundred nanoseconds, and the next waits for that one.
// Whoever works through a queue knows what comes next, and can have all of it on its way at once (journal/the-gateway-per-append.md).
//
// Nothing here reads or writes, so it is safe on memory that other goroutines use.
package prefetch

import "unsafe"

// Region is some memory, which it keeps alive. The zero value is none.
type Region struct {
	start unsafe.Pointer
	bytes uintptr
}

// Of returns the memory of a value, without what that points to.
func Of[T any](value *T) Region {
	if value == nil {
		return Region{}
	}
	return Region{unsafe.Pointer(value), unsafe.Sizeof(*value)}
}

// OfBytes returns the memory of a slice.
func OfBytes(data []byte) Region {
	return Region{unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data))}
}

// Prefix returns at most so many bytes of a region.
func (r Region) Prefix(bytes int) Region { return Region{r.start, min(r.bytes, uintptr(bytes))} }

// Fetch does not wait for the memory. It takes it from other cores, so it is not for what they all read.
func (r Region) Fetch() {
	if r.bytes > 0 {
		fetch(r.start, r.bytes)
	}
}

// List has the regions of an object and of its parts, so that none has to be read to find the next.
type List struct {
	count   int
	regions [7]Region
}

// Add drops what the List has no room for.
func (l *List) Add(regions ...Region) { l.count += copy(l.regions[l.count:], regions) }

// Fetch fetches all regions.
func (l *List) Fetch() {
	for _, r := range l.regions[:l.count] {
		r.Fetch()
	}
}
