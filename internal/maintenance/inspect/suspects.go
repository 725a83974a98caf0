package inspect

import (
	"context"

	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// damage is what reading a suspect has shown. It holds until repair replaces one of the copies.
type damage struct {
	copies []*catalog.Copy
	// usable counts the sound copies. Damaged ones that cover for each other count as just enough.
	usable int
}

// survey reads slabs of which a reader or the scrub has reported a copy. Sizes tell nothing about those.
func (c *check) survey(ctx context.Context, slabs []*catalog.Slab) error {
	for _, slab := range slabs {
		if !slab.Final() {
			continue
		}
		shape := inventory.Shape(slab, slab.Copies[0])
		request := &store.FetchRequest{Id: shape.Id, Shape: shape.Shape, Code: slab.Code}
		for i, info := range c.Copies(ctx, []*catalog.Slab{slab})[0] {
			if held := slab.Copies[i]; info.GetPresent() {
				request.Sources = append(request.Sources, &store.Source{Address: c.Meta.Roster().Node(held.Store).Target(), Copy: held.Id})
			}
		}
		sound, readable, err := c.Stores.Survey(ctx, c.Runtime, request)
		if err != nil {
			return err
		}
		if readable {
			sound = max(sound, slab.Code.Needed())
		}
		if sound < len(slab.Copies) {
			c.mu.Lock()
			c.damaged[slab.Id] = damage{slab.Copies, sound}
			c.mu.Unlock()
		}
	}
	return nil
}
