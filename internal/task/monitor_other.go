//go:build !linux

package task

// SlowMonitor does nothing on this system.
func SlowMonitor() {}
