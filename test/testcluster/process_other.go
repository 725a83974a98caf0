//go:build !linux

package testcluster

import "syscall"

func endWithParent() *syscall.SysProcAttr { return nil }

func isZombie(int) bool { return false }

func isStopped(int) bool { return true }
