package entry

import "testing"

func sample() (*Entry, []*Extent) {
	e := &Entry{Id: 7, Size: 30, CreatedAt: 1, ModifiedAt: 2, Expiry: &Expiry{Ttl: 100}, Horizon: 200, Links: []*Link{{Generation: 7}}}
	return e, []*Extent{{Length: 20, WrittenAt: 2, Chunk: &Chunk{Slab: 3, Length: 20, Checksum: 9}}}
}

// Each case changes one field alone, which no request can. Leaving any of them
// out of the digest fails its case.
func TestDigestCoversEachInput(t *testing.T) {
	cases := map[string]struct {
		change func(*Entry, *Extent)
		want   Input
	}{
		"file id":        {func(e *Entry, _ *Extent) { e.Id++ }, InputFile},
		"creation time":  {func(e *Entry, _ *Extent) { e.CreatedAt++ }, InputCreated},
		"size in range":  {func(e *Entry, _ *Extent) { e.Size = 19 }, InputSize},
		"ttl":            {func(e *Entry, _ *Extent) { e.Expiry.Ttl++ }, InputExpiry},
		"fixed expiry":   {func(e *Entry, _ *Extent) { e.Expiry.At++ }, InputExpiry},
		"anchor":         {func(e *Entry, _ *Extent) { e.Expiry.Anchor = Anchor_ANCHOR_MODIFIED }, InputExpiry},
		"permanence":     {func(e *Entry, _ *Extent) { e.Expiry = nil }, InputExpiry},
		"horizon":        {func(e *Entry, _ *Extent) { e.Horizon++ }, InputHorizon},
		"another link":   {func(e *Entry, _ *Extent) { e.Links = append(e.Links, &Link{Generation: 8}) }, InputLinks},
		"a link renamed": {func(e *Entry, _ *Extent) { e.Links[0].Generation++ }, InputLinks},
		"tier":           {func(e *Entry, _ *Extent) { e.Tier = Tier_TIER_COLD }, InputTier},
		"write time":     {func(_ *Entry, x *Extent) { x.WrittenAt++ }, InputExtents},
		"extent offset":  {func(_ *Entry, x *Extent) { x.Offset++ }, InputExtents},
		"extent length":  {func(_ *Entry, x *Extent) { x.Length-- }, InputExtents},
		"extent skip":    {func(_ *Entry, x *Extent) { x.Skip++ }, InputExtents},
		"chunk slab":     {func(_ *Entry, x *Extent) { x.Chunk.Slab++ }, InputExtents},
		"chunk offset":   {func(_ *Entry, x *Extent) { x.Chunk.Offset++ }, InputExtents},
		"chunk length":   {func(_ *Entry, x *Extent) { x.Chunk.Length++ }, InputExtents},
		"chunk checksum": {func(_ *Entry, x *Extent) { x.Chunk.Checksum++ }, InputExtents},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			e, extents := sample()
			before := DigestOf(e, 20, extents)
			c.change(e, extents[0])
			if input, changed := before.Changed(DigestOf(e, 20, extents)); !changed || input != c.want {
				t.Fatalf("changed=%v input=%v, want a change of %v", changed, input, c.want)
			}
		})
	}
}

func TestDigestIgnoresAnAppendBehindTheRange(t *testing.T) {
	e, extents := sample()
	before := DigestOf(e, 20, extents)
	e.Size, e.ModifiedAt, e.Version = 99, 50, 12
	if input, changed := before.Changed(DigestOf(e, 20, extents)); changed {
		t.Fatalf("an append changed the %v", input)
	}
}
