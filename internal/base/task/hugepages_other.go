//go:build !linux

package task

// PreferHugePages does nothing but on Linux.
func PreferHugePages(int) {}
