//go:build !linux

package tcp

import "errors"

// Poller exists only on Linux. Elsewhere each connection keeps its goroutine.
type Poller struct{}

// StartPoller always fails on this system.
func StartPoller(func() bool) (*Poller, error) { return nil, errors.ErrUnsupported }

// Close does nothing.
func (*Poller) Close() {}

func (*Poller) add(int, *Inbox) error { return errors.ErrUnsupported }
func (*Poller) remove(int)            {}
