package files_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// rotScratchFiles flips a bit in each of the gateway's temporary files.
func rotScratchFiles(c *rig.Cluster) {
	names, err := c.Files.ScratchFiles()
	c.Check(err == nil && len(names) > 0, "the gateway has no temporary file: %v", err)
	for _, name := range names {
		c.Disks["gateway-1"].Rot(name)
	}
}

// interlude is an empty part of a body, which runs when the gateway has read that far.
type interlude func()

func (run interlude) Read([]byte) (int, error) {
	run()
	return 0, io.EOF
}

func TestDamageInATemporaryFileFailsAnUpload(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Append("default/f", []byte("old")))
		c.Files.LimitMemory(0)
		c.Files.LimitBorrowing(0)
		half := make([]byte, 2<<20)
		body := io.MultiReader(bytes.NewReader(half), interlude(func() { rotScratchFiles(c) }), bytes.NewReader(half))
		_, err := c.Files.Change(t.Context(), &files.Request{Verb: catalog.Verb_VERB_PUT, Name: "default/f", Body: body, Length: 4 << 20})
		c.Check(err != nil && strings.Contains(err.Error(), "damaged") && c.Stat("default/f").Size == 3, "the upload ended with %v", err)
	})
}

func TestDamageInATemporaryFileFailsARead(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Repacker.Pause(t.Context()))
		c.Scatter("default/f", catalog.MaxPage+100)
		for range 10 { // Each time another bit, since many leave a page that can be decoded.
			begin := func(*catalog.Info, *entry.Entry) error {
				rotScratchFiles(c)
				return nil
			}
			_, err := c.Files.Layout(t.Context(), "default/f", begin, func(files.PlacedExtent) error { return nil })
			c.Check(err != nil && strings.Contains(err.Error(), "damaged"), "reading a damaged layout ended with %v", err)
		}
	})
}
