package protocol

import (
	"errors"
	"fmt"
)

// ErrTooOld ends a program whose cluster has moved to a version that it does not speak.
var ErrTooOld = errors.New("this program is too old")

// Range is the versions that a program speaks.
type Range struct{ Oldest, Newest uint32 }

// Spoken returns this program's. Nodes are handed a Range, so that a simulation can mix them.
func Spoken() Range { return Range{Oldest, Version} }

// InForce returns the version that holds for a program whose cluster has recorded that one. If the
// record is too early for the program, all nodes have been restarted, and are about to raise it.
func (r Range) InForce(recorded uint32) uint32 { return max(recorded, r.Oldest) }

// Contains reports whether the program speaks a version.
func (r Range) Contains(version uint32) bool { return r.Oldest <= version && version <= r.Newest }

// Check returns an ErrTooOld if a cluster's version is beyond the program.
func (r Range) Check(recorded uint32) error {
	if recorded > r.Newest {
		return fmt.Errorf("%w: it speaks %v, and the cluster has moved to version %d, from which there is no way back", ErrTooOld, r, recorded)
	}
	return nil
}

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("version ", r.Newest)
	}
	return fmt.Sprintf("versions %d to %d", r.Oldest, r.Newest)
}

// Pack returns the newest version in the low half, and the count of the earlier ones in the high half.
// So a range of one version is its number, which is what programs without a range send.
func (r Range) Pack() uint32 { return r.Newest | (r.Newest-r.Oldest)<<16 }

// Unpack is the inverse of Pack.
func Unpack(packed uint32) Range {
	newest, earlier := packed&0xffff, packed>>16
	return Range{newest - min(earlier, newest), newest}
}

// FormatsAfter counts how often the folders' format has risen since a version.
func FormatsAfter(version uint32) (count int) {
	for _, raising := range raisingTheFormat {
		if raising > version {
			count++
		}
	}
	return count
}
