//go:build !linux

package localtree

import "os"

func readACL(string) (acl, error) { return nil, nil }

func setACL(*os.File, acl) error { return nil }
