package restore

import (
	"cmp"
	"context"
	"errors"
	"io"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
)

// describe returns what has each name. It leaves the rest nil if the answer breaks off.
func (c *cluster) describe(ctx context.Context, names ...string) ([]*client.Exported, error) {
	wanted, found := make([]client.Wanted, len(names)), make([]*client.Exported, 0, len(names))
	for i, name := range names {
		wanted[i] = client.Wanted{Name: name, SkipBytes: true}
	}
	err := c.client.Export(ctx, wanted, func(file *client.Exported, _ io.Reader) error {
		found = append(found, file)
		return nil
	})
	if errors.Is(err, client.ErrUnavailable) {
		err = nil
	}
	return found[:len(names)], err
}

// occupant returns the file that has a name, or nil.
func (c *cluster) occupant(ctx context.Context, name string) (*client.Exported, error) {
	found, err := c.describe(ctx, name)
	if err != nil || isFile(found[0]) {
		return found[0], err
	} else if isFree(found[0]) {
		return nil, nil
	}
	if _, err = copying.FileOf(c.client, name).Stat(ctx); errors.Is(err, client.ErrNotFound) { // Unlike an export, this waits for a shard.
		return nil, nil
	}
	return nil, cmp.Or(err, client.ErrChanged)
}

func isFile(found *client.Exported) bool { return found != nil && found.Refusal == nil }

func isFree(found *client.Exported) bool {
	return found != nil && found.Refusal != nil && errors.Is(found.Refusal, client.ErrNotFound)
}

// judge returns what becomes of a name that has a file, or nothing if that is to be replaced.
func (c *cluster) judge(ctx context.Context, file *File, name string, found *client.Exported) (Result, error) {
	if entry.IsAuditFile(name) && found.Size >= file.Size {
		if result, err := c.judgeTrail(ctx, file, name, found); result != "" || err != nil {
			return result, err
		}
	}
	spared := c.Spare(file, found)
	if !file.resembles(found) || spared == "" && (!file.asKnownTo(found).sameAttributes(&found.Description) || staysBehind(file, found)) {
		return spared, nil
	} else if twins, err := file.mayBeTwins(ctx, found); twins || err != nil {
		return spared, err
	} else if file.isNotedIn(found) && c.TrustNotes {
		return Present, nil
	}
	compare := c.compareExported
	if spared != "" && file.Holes == nil {
		compare = c.compareRead
	}
	switch equal, err := compare(ctx, file, name, found.Content); {
	case equal:
		return Present, nil
	case errors.As(err, new(unreadable)), copying.LostRace(err), err != nil && spared != "" && !errors.Is(err, client.ErrDataLost):
		return "", err
	}
	return spared, nil // A file that cannot be read may have lost bytes. If it has not, it is only replaced by its equal.
}

// judgeLink is judge for a further name. A run that had only some of the file's names has given those a file of
// their own. If nobody has changed that, it counts as present. Only a run that may replace it links it, as it may be in use.
func (c *cluster) judgeLink(ctx context.Context, file *File, name string, found *client.Exported) (Result, error) {
	spared := c.Spare(file, found)
	if spared != Taken || !file.hasPart(found) {
		return spared, nil
	}
	return c.judge(ctx, file, name, found)
}

// compareExported skips the holes, and fails at once if some bytes are out of reach.
func (c *cluster) compareExported(ctx context.Context, file *File, name string, judged client.Content) (equal bool, _ error) {
	err := c.client.ExportAll(ctx, []client.Wanted{{Name: name}}, func(found *client.Exported, bytes io.Reader) (err error) {
		if isFree(found) || isFile(found) && found.Content != judged {
			return client.ErrChanged
		} else if found.Refusal != nil {
			return found.Refusal
		}
		if equal, err = file.equals(ctx, copying.Bytes{Reader: bytes, Holes: found.Holes}); !equal {
			return cmp.Or(err, errDiffers) // So the rest is not read.
		}
		return nil
	})
	if errors.Is(err, errDiffers) {
		return false, nil
	}
	return equal, err
}

var errDiffers = errors.New("the bytes differ")

// compareRead waits for bytes that are out of reach.
func (c *cluster) compareRead(ctx context.Context, file *File, name string, judged client.Content) (bool, error) {
	reader, err := copying.FileOf(c.client, name).Open(ctx)
	if errors.Is(err, client.ErrNotFound) {
		return false, client.ErrChanged
	} else if err != nil {
		return false, err
	}
	defer reader.Close()
	if !copying.Has(reader.Info(), judged) {
		return false, client.ErrChanged
	}
	return file.equals(ctx, copying.Bytes{Reader: reader})
}

func (f *File) equals(ctx context.Context, other copying.Bytes) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return copying.Equal(f.Size, copying.Bytes{Reader: f.content(ctx), Holes: f.Holes}, other)
}
