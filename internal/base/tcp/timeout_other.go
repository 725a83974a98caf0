//go:build !linux

package tcp

import "time"

// SetUserTimeout does nothing on this system.
func (*Conn) SetUserTimeout(time.Duration) {}
