//go:build !linux

package cli

import "os"

func copyACL(*os.File, string) error { return nil }
