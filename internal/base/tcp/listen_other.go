//go:build !linux

package tcp

import (
	"syscall"
)

// DeferAccept does nothing on this system.
func DeferAccept(string, string, syscall.RawConn) error { return nil }
