package mirror

import (
	"bytes"
	"context"
	"errors"
	"io"

	"fernhill.example/quarry/client"
)

// overlapBytes are compared although the ledger knows them, because a cluster that was founded anew uses the same ids again.
const overlapBytes = 4 << 10

// beginning is some first bytes that a local file and a version in the cluster have in common.
type beginning struct {
	size int64
	sum  sum
	info client.Info
}

// compare returns nil unless both files begin with the same so many bytes. It reads from the cluster only what the ledger does not know.
func (r *run) compare(ctx context.Context, s step, f *localFile, size int64) (*beginning, error) {
	if size > min(f.Size, s.there.Size) {
		return nil, nil
	}
	var known match
	if m := r.ledger.matches[s.path]; m != nil && m.Remote.Size <= size && versionOf(s.there).extends(m.Remote) {
		if known = *m; f.stamp != m.Local {
			if now, err := f.sumOn(ctx, sum{}, 0, m.Remote.Size); err != nil || now != m.Sum {
				return nil, err
			}
		}
	}
	from := max(known.Remote.Size-overlapBytes, 0)
	reader, err := r.job.file(s.path).OpenRange(ctx, from, size-from)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer reader.Close()
	common := &beginning{size, known.Sum, reader.Info()}
	if !versionOf(entryOf(common.info)).extends(versionOf(s.there)) {
		return nil, nil
	}
	here, there := make([]byte, min(size-from, readBytes)), make([]byte, min(size-from, readBytes))
	for ; from < size; from += readBytes {
		length := min(size-from, readBytes)
		if err := f.readAt(here[:length], from); err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(reader, there[:length]); errors.Is(err, client.ErrDataLost) && r.way == up {
			return nil, nil // The upload mends that.
		} else if err != nil || !bytes.Equal(here[:length], there[:length]) {
			return nil, err
		}
		_, _ = common.sum.Write(here[max(known.Remote.Size-from, 0):length])
	}
	return common, nil
}
