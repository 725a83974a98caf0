//go:build !linux

package mount

var writeCalls map[string]bool
