//go:build !linux

package mount

var callForms map[uint64]callForm

func readMemory(uint32, []span, int64) []byte { return nil }

func fileSizeLimit(uint32) int64 { return 0 }
