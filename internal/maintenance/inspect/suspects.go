package inspect

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
)

// damage is what reading a suspect has shown. It holds until repair replaces one of the copies.
type damage struct {
	copies []*catalog.Copy
	// usable counts the sound copies. Damaged ones that cover for each other count as just enough.
	usable int
	// request is that of the survey.
	request *store.FetchRequest
}

func (d damage) torn() bool {
	needed := d.request.Code.Needed()
	return d.usable < needed && len(d.request.Sources) >= needed
}

// survey reads slabs of which a reader or the scrub has reported a copy. Sizes tell nothing about those.
func (c *check) survey(ctx context.Context, slabs []*catalog.Slab) error {
	for _, slab := range slabs {
		if !slab.Final() {
			c.mu.Lock()
			c.reported[slab.Id], c.troubled = true, true
			c.mu.Unlock()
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
			c.damaged[slab.Id] = damage{slab.Copies, sound, request}
			c.mu.Unlock()
		}
	}
	return nil
}

// tornSlabs returns, in order, the slabs with a tornFrame.
func (c *check) tornSlabs() (ids []uint64) {
	for id, found := range c.damaged {
		if found.torn() {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (c *check) isReadable(ctx context.Context, x *entry.Extent) bool {
	found, torn := c.damaged[x.GetChunk().GetSlab()]
	if !torn || len(found.request.Sources) < found.request.Code.Needed() || !c.Stores.Readable(ctx, c.Runtime, c.coder, found.request, x) {
		return false
	}
	primer, err := c.Chunks.PrimerOf(ctx, x)
	return err == nil && (primer == nil || c.isReadable(ctx, primer))
}
