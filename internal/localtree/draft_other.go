//go:build !linux

package localtree

import "os"

func isLocalDisk(string) bool { return false }

func bootID() (string, error) { return os.Hostname() }
