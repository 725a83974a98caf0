//go:build !linux || race

package task

// PreferHugePages does nothing but on Linux. Nor under the race detector, which would write a record of each unused byte.
func PreferHugePages(int) {}
