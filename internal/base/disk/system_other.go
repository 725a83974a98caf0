//go:build !linux

package disk

func (f systemFile) Punch(offset, length int64) error { return f.writeZeros(offset, length) }
