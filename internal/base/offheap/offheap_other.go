//go:build !linux

package offheap

import "errors"

func mapTemporaryFile(string, int) ([]byte, error) { return nil, errors.ErrUnsupported }

func preferHugePages([]byte) {}
