//go:build !linux

package tcp

import (
	"syscall"
	"time"
)

// DeferAccept does nothing on this system.
func DeferAccept(string, string, syscall.RawConn) error { return nil }

// DateArrivals does nothing on this system.
func DateArrivals(syscall.Conn) {}

// firstArrival cannot tell on this system, so it is the same for all connections.
func firstArrival(uintptr) time.Time { return time.Time{} }
