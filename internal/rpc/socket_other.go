//go:build !linux

package rpc

import "time"

func setUserTimeout(uintptr, time.Duration) {}
