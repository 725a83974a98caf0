//go:build !linux

package task

import "time"

// SetTimerSlack does nothing on this system.
func SetTimerSlack(time.Duration) {}
