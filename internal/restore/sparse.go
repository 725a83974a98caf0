package restore

import (
	"bytes"
	"context"
	"io"
	"strings"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/copying"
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

// sendSparse writes a file around its holes. The name is that of a draft, as the file is whole only in the end.
func (c *cluster) sendSparse(ctx context.Context, file *File, put client.Import) (fileID string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	begun, err := copying.FileOf(c.client, put.Name).Put(ctx, strings.NewReader(""), client.IfAbsent(), client.WithExpiry(client.AfterModification(draftLife)))
	if err != nil {
		return "", err
	}
	ours := client.IfFileID(begun.FileID)
	if err := c.writeAround(ctx, put.Name, file, ours); err != nil {
		return "", err
	}
	return begun.FileID, c.client.ImportWritten(ctx, put, ours)
}

func (c *cluster) writeAround(ctx context.Context, name string, file *File, ours client.WriteOption) error {
	content, buffer := file.content(ctx), make([]byte, min(file.bytes(), sparseWriteBytes))
	finalGap := file.Size - timeindex.Index(file.Times).FinalHole()
	for part := range client.Between(file.Holes, 0, file.Size) {
		for offset, end := part.Offset, part.Offset+part.Length; offset < end; offset += sparseWriteBytes {
			data := buffer[:min(end-offset, sparseWriteBytes)]
			if _, err := io.ReadFull(content, data); err != nil {
				return err
			}
			if written := max(finalGap-offset, 0); written < int64(len(data)) { // Stored zeros would lend their time to a later write.
				if data = data[:max(int(written), len(bytes.TrimRight(data, "\x00")))]; len(data) == 0 {
					continue
				}
			}
			if err := c.client.ImportRange(ctx, name, offset, data, ours); err != nil {
				return err
			}
		}
	}
	return nil
}
