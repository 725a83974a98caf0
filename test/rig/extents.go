package rig

import (
	"context"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Extents returns a file's layout.
func (c *Cluster) Extents(name string) (extents []*entry.Extent) {
	_, err := c.Files.Layout(context.Background(), name, func(*catalog.Info, *entry.Entry) error { return nil }, func(x files.PlacedExtent) error {
		extents = append(extents, x.Extent)
		return nil
	})
	c.Must(err)
	return extents
}
