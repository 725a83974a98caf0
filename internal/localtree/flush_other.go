//go:build !linux

package localtree

import (
	"errors"
	"os"
)

func syncsWith(_, _ *os.File) bool { return false }

func syncFileSystem(*os.File) error { return errors.ErrUnsupported }

func dropCache(*os.File) {}
