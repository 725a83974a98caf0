package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// The gateway reads short ranges together, up to a limit, and the others one by one.
func TestAnExportOfManyTailsKeepsThemApart(t *testing.T) {
	c, bucket := begin(t)
	const short, missing = 256 << 10, -1
	tails := []int{0, 1, 700, short, short + 1, missing, 5000, short}
	contents, wanted := make([][]byte, len(tails)), make([]client.Wanted, len(tails))
	var writes errgroup.Group
	for i, tail := range tails {
		file := c.File(bucket, fmt.Sprint(i))
		if wanted[i].Name = fmt.Sprint(bucket, "/", i); tail == missing {
			continue
		}
		contents[i] = testcluster.Content(fmt.Sprint(i), 10+tail)
		writes.Go(func() error {
			_, first := file.Append(t.Context(), contents[i][:10+tail/2])
			_, second := file.Append(t.Context(), contents[i][10+tail/2:])
			return errors.Join(first, second)
		})
	}
	must(t, writes.Wait())
	for i, tail := range tails {
		if tail != missing {
			file, _ := export(t, c, wanted[i].Name)
			wanted[i] = client.Wanted{Content: client.Content{FileID: file.FileID, Size: 10}}
		}
	}
	for len(wanted) < 300 {
		wanted = append(wanted, wanted[:len(tails)]...)
	}
	turn := 0
	must(t, c.Export(t.Context(), wanted, func(file *client.Exported, content io.Reader) error {
		got, err := io.ReadAll(content)
		if want := contents[turn%len(tails)]; (want == nil) != (file.Refusal != nil) || want != nil && !bytes.Equal(got, want[10:]) {
			t.Errorf("file %d came as %+v, with %d bytes", turn, file, len(got))
		}
		turn++
		return err
	}))
}
