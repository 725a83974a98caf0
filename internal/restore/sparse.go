package restore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"fernhill.example/quarry/client"
)

const (
	sparseWriteBytes = 32 << 20
	// draftLife ends what a restore that was killed has left of a sparse file, unless another replaces it.
	draftLife = 24 * time.Hour
)

// needsDraft is true of a file that no single request can put.
func (f *File) needsDraft() bool {
	const longestPut = 1 << 40
	return f.Holes != nil || f.Size > longestPut
}

// putSparse writes a file around its holes under a name of its own, and links that once it is whole.
func (c *cluster) putSparse(ctx context.Context, file *File, index int) (_ placement, err error) {
	put := c.importOf(file, index)
	name := put.Name
	if put.Name, put.Replace = draftName(name), false; put.Lifetime.Ruled {
		put.Lifetime.RuledAs = cmp.Or(put.Lifetime.RuledAs, name)
	}
	if err := c.free(ctx, put.Name); err != nil { // It may be linked already, and a put would empty that name too.
		return placementOf(client.Imported{}, err)
	}
	draft, err := c.file(put.Name).Put(ctx, strings.NewReader(""), client.IfAbsent(), client.WithExpiry(client.AfterModification(draftLife)))
	if err != nil {
		return placementOf(client.Imported{}, err)
	}
	defer func() { err = errors.Join(err, c.free(ctx, put.Name)) }()
	ours := client.IfFileID(draft.FileID)
	if err = writeAround(ctx, c.file(put.Name), file, ours); err == nil {
		err = c.client.ImportWritten(ctx, put, ours)
	}
	if errors.Is(err, client.ErrPreconditionFailed) {
		return placement{}, fmt.Errorf("another restore is writing %s", name)
	} else if err != nil {
		return placementOf(client.Imported{}, err)
	}
	outcome, err := c.link(ctx, put.Name, draft.FileID, name)
	return placement{outcome, draft.FileID}, err
}

// draftName begins like the name, so that the same rules hold for it.
func draftName(name string) string {
	const longest = 960
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%s.quarry-partial-%x", strings.ToValidUTF8(name[:min(len(name), longest)], ""), sum[:16])
}

func writeAround(ctx context.Context, draft client.File, file *File, ours client.WriteOption) error {
	content, buffer := file.content(ctx), make([]byte, min(file.bytes(), sparseWriteBytes))
	for part := range client.Between(file.Holes, 0, file.Size) {
		for offset, end := part.Offset, part.Offset+part.Length; offset < end; offset += sparseWriteBytes {
			bytes := buffer[:min(end-offset, sparseWriteBytes)]
			if _, err := io.ReadFull(content, bytes); err != nil {
				return err
			}
			if _, err := draft.Overwrite(ctx, offset, bytes, ours); err != nil {
				return err
			}
		}
	}
	return nil
}
