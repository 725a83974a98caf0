package primed

import (
	"math/bits"
	"slices"
)

// code has its bits, the first lowest, above a byte with their number.
type code uint32

func (c code) bits() uint64 { return uint64(c >> 8) }
func (c code) length() uint { return uint(uint8(c)) }

// room is how much of all codes' space one of some length takes, in units of the longest.
func room(length uint8) int { return 1 << (longestCode - length) }

// fit gives every symbol a code, also one that has not been seen. All begin at the
// longest, and then the one that saves most bits for its room is shortened, until no room is left.
func fit(seen *[256]int) (lengths [256]uint8) {
	var commonestFirst [256]int
	for symbol, count := range seen {
		commonestFirst[symbol], lengths[symbol] = -(count+1)<<8|symbol, longestCode
	}
	slices.Sort(commonestFirst[:])
	// Lengths rise along that order. So only the first symbol of each length is worth a look.
	var first [longestCode + 2]int
	first[longestCode+1] = len(lengths)
	for left := room(0) - len(lengths); left > 0; {
		best, bestGain := uint8(0), 0
		for length := uint8(2); length <= longestCode; length++ {
			if first[length] == first[length+1] || room(length) > left {
				continue
			}
			if gain := -(commonestFirst[first[length]] >> 8) << length; gain > bestGain {
				best, bestGain = length, gain
			}
		}
		lengths[uint8(commonestFirst[first[best]])]--
		first[best]++
		left -= room(best)
	}
	return lengths
}

// isComplete reports whether any bits begin with just one of the codes.
func isComplete(lengths *[256]uint8) bool {
	taken := 0
	for _, length := range lengths {
		if length == 0 || length > longestCode {
			return false
		}
		taken += room(length)
	}
	return taken == room(0)
}

// codesOf numbers the codes by their lengths, and those of one length by their symbols.
func codesOf(lengths *[256]uint8) (codes [256]code) {
	var next [longestCode + 2]int
	for _, length := range lengths {
		next[length+1] += room(length)
	}
	for length := 1; length < len(next); length++ {
		next[length] += next[length-1]
	}
	for symbol, length := range lengths {
		codes[symbol] = code(bits.Reverse16(uint16(next[length]))>>(16-longestCode))<<8 | code(length)
		next[length] += room(length)
	}
	return codes
}
