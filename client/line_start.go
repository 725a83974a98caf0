package client

import (
	"bytes"
	"context"
)

// startOfLine moves an offset of a version back to where its line begins.
func (f File) startOfLine(ctx context.Context, version Info, offset int64) (int64, error) {
	const growth, mostBytes = 1 << 10, 4 << 20
	from := offset
	// Most offsets follow a newline. The first window is that one byte, so it meets no bytes that are lost further back.
	for length := int64(1); from > 0; length = min(length*growth, mostBytes) {
		window := make([]byte, min(length, from))
		from -= int64(len(window))
		if _, err := (&Reader{ctx: ctx, file: f, info: version}).ReadAt(window, from); err != nil {
			return 0, err
		}
		if newline := bytes.LastIndexByte(window, '\n'); newline >= 0 {
			return from + int64(newline) + 1, nil
		}
	}
	return from, nil
}
