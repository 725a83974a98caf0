package client

import (
	"bytes"
	"io"
)

const (
	// unknownSize marks a payload that can be read only once.
	unknownSize = -1
	// maxBufferedBytes is how much of a stream is kept so that it can be sent again.
	maxBufferedBytes = 16 << 20
)

// payload is a request's body. Each attempt opens a reader of its own, because
// the transport may still be reading that of an abandoned one.
type payload struct {
	size int64
	open func() io.Reader
}

func bytesPayload(data []byte) payload {
	return payload{int64(len(data)), func() io.Reader { return bytes.NewReader(data) }}
}

func readerPayload(source io.Reader) (payload, error) {
	head, err := io.ReadAll(io.LimitReader(source, maxBufferedBytes+1))
	if err != nil || len(head) <= maxBufferedBytes {
		return bytesPayload(head), err
	}
	if file, ok := source.(seekableAt); ok {
		// A pipe has the methods too, but fails to seek.
		if position, err := file.Seek(0, io.SeekCurrent); err == nil {
			start := position - int64(len(head))
			end, err := file.Seek(0, io.SeekEnd)
			if err != nil {
				return payload{}, err
			}
			if end >= position && start >= 0 {
				return payload{end - start, func() io.Reader { return io.NewSectionReader(file, start, end-start) }}, nil
			}
		}
	}
	stream := io.MultiReader(bytes.NewReader(head), source)
	return payload{unknownSize, func() io.Reader { return stream }}, nil
}

type seekableAt interface {
	io.ReaderAt
	io.Seeker
}
