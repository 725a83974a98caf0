package files

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/lease"
	"fernhill.example/quarry/internal/metadata/meta"
)

const (
	// shortLayout is how many extents a read asks for at first. Nobody knows beforehand
	// how long a layout is, so this bounds what any read can cost before it has had its turn.
	shortLayout = 512
	// extentBytes is about what a layout takes in memory for each extent beyond the first few.
	extentBytes, fewExtents = 192, 16
)

// version is the layout of a range at one moment, with its slabs kept alive.
type version struct {
	// first is the first page of the layout; the others wait in rest.
	first *catalog.Answer
	rest  *spool
	cover *lease.Read
	// otherCovers has one for each shard, while it is not known which will answer.
	otherCovers []*lease.Read
	// memory is for the layout, and for whatever its reader adds.
	memory flow.Claim
	// indexes, if set, has all the time indexes of the layout.
	indexes entry.TimeIndexes
	// earlierReads are those that its name had, no later than it was found.
	earlierReads []*catalog.EarlierRead
}

// needs narrows the covers to some slabs, in the shard that has answered.
func (v *version) needs(slabs []uint64) {
	if followed := v.first.GetResult().GetPointer(); followed != nil && v.otherCovers != nil {
		i := entry.ShardOf(followed.File) - 1
		v.cover, v.otherCovers[i] = v.otherCovers[i], v.cover
	}
	v.cover.Needs(slabs)
	v.endOtherCovers()
}

func (v *version) endOtherCovers() {
	for _, cover := range v.otherCovers {
		cover.End()
	}
	v.otherCovers = nil
}

func (v *version) close() {
	v.endOtherCovers()
	v.cover.End()
	v.rest.close()
	v.memory.Release()
}

// pages returns a function that returns one page after another, and then nil.
func (v *version) pages() func() (*catalog.Answer, error) {
	next := -2
	return func() (*catalog.Answer, error) {
		if next++; next < 0 {
			return v.first, nil
		}
		return v.rest.page(next)
	}
}

// finder looks files up, and fetches their layouts.
type finder struct {
	*router
	scratch *scratchSpace
	// lookups has a limit for each shard, so that a stopped shard holds up no other.
	lookups []*flow.Limit
	// scans counts the long layouts that are being fetched, by scanWeight.
	scans *flow.Limit
	// memory is for layouts, and for the one window that each read can count on.
	memory *flow.Limit
}

// asker sends a file query to a shard.
type asker func(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery) (*catalog.Answer, error)

func (f *finder) ask(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery) (*catalog.Answer, error) {
	permit, err := f.lookups[shard].Acquire(ctx, flowKeyOf(ctx), 1)
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	return f.meta.Ask(ctx, shard, fileQuery.Query())
}

// confinement returns the bucket or the prefix that a name's file must belong to, or "" if the
// request's key is for all buckets.
func confinement(ctx context.Context, name string) string { return keyring.From(ctx).Confinement(name) }

// find follows a query to its file, and fetches all of the layout that it asks for.
func (f *finder) find(ctx context.Context, fileQuery *catalog.FileQuery, ask asker) (*version, error) {
	r, confinedTo, limit := f.newRoute(fileQuery.Target), confinement(ctx, fileQuery.Target.Name), min(fileQuery.Limit, shortLayout)
	var earlierReads []*catalog.EarlierRead
	for losses := 0; ; {
		fileQuery = &catalog.FileQuery{Target: r.target, Reader: f.session.Holder(), Limit: limit, From: fileQuery.From, To: fileQuery.To, Detail: fileQuery.Detail, Period: fileQuery.Period}
		fileQuery.ConfinedTo, fileQuery.Public = confinedTo, keyring.From(ctx).IsPublic()
		shard := f.shardOf(r.target)
		v := &version{cover: f.session.BeginRead(shard), memory: f.memory.Claim(flowKeyOf(ctx))}
		if fileQuery.Follows = losses >= starvingLosses && r.target.Pointer == nil; fileQuery.Follows {
			for other := range uint32(f.meta.Shards()) {
				v.otherCovers = append(v.otherCovers, f.session.BeginRead(other+1))
			}
		}
		var err error
		if v.first, err = ask(ctx, shard, fileQuery); err == nil && v.first.More {
			err = f.fetchPages(ctx, shard, fileQuery, v)
		} else if err == nil {
			v.needs(entry.Slabs(v.first.Extents))
			err = v.memory.Grow(ctx, layoutBytes(v.first.Extents))
		}
		if err == nil { // The answer may show that this machine has been paused since the key was checked.
			f.meta.Hear(v.first.Now)
			err = keyring.From(ctx).Check(ctx)
		}
		if r.target.Pointer == nil {
			earlierReads = v.first.GetResult().GetEarlierReads()
		}
		if v.earlierReads = earlierReads; err == nil && v.first.Outcome() == catalog.Outcome_OUTCOME_DONE {
			return v, nil
		}
		v.close()
		switch {
		case err == nil:
			if followed := v.first.Result.GetPointer(); fileQuery.Follows && followed != nil {
				r.target = f.stampVersions(&catalog.Target{Name: r.target.Name, Pointer: followed})
			}
			if lostAtName(r.target, v.first.Result) || v.first.Outcome() == catalog.Outcome_OUTCOME_BLOCKED {
				losses++
			}
			err = f.redirect(ctx, &r, v.first.Result)
		case errors.Is(err, meta.ErrScanLost) && f.rt.Elapsed() < r.deadline:
			err = nil
		}
		if errors.Is(err, meta.ErrOverloaded) {
			return nil, ErrOverloaded
		}
		if err != nil {
			return nil, err
		}
	}
}

// fetchPages takes a long layout from the shard at once, so that a slow client
// keeps no view open there, and a change of leader cannot break its read.
func (f *finder) fetchPages(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery, v *version) error {
	found, weight := v.first, scanWeight(v.first)
	found.Extents = nil
	permit, err := f.awaitScan(ctx, weight)
	if err != nil {
		return err
	}
	defer permit.Release()
	v.first, fileQuery.Limit = nil, catalog.MaxPage
	var slabs []uint64
	err = f.scan(ctx, shard, fileQuery, found, func(page *catalog.Answer) error {
		slabs = append(slabs, entry.Slabs(page.Extents)...)
		slices.Sort(slabs)
		slabs = slices.Compact(slabs)
		switch {
		case v.first != nil && fileQuery.Detail:
			return v.rest.add(page)
		case v.first != nil:
			return v.rest.addInShortPages(page.Extents)
		}
		if v.first = page; !page.More {
			return v.memory.Grow(ctx, layoutBytes(page.Extents))
		}
		if v.rest, err = f.scratch.newSpool(ctx); err != nil {
			return err
		}
		if !fileQuery.Detail && len(page.Extents) > shortLayout {
			if err := v.rest.addInShortPages(page.Extents[shortLayout:]); err != nil {
				return err
			}
			v.first = &catalog.Answer{ // The page itself must stay whole, as the scan goes on from its end.
				Result: page.Result, Entry: page.Entry, Origin: page.Origin, From: page.From, To: page.To, Description: page.Description,
				Extents: slices.Clone(page.Extents[:shortLayout]),
			}
		}
		return v.memory.Grow(ctx, 2*layoutBytes(v.first.Extents)) // The first page stays while a later one is read.
	})
	v.needs(slabs)
	// A later page may take five times the memory of the first, if its chunks are long.
	if err == nil && v.rest != nil && v.rest.largest > layoutBytes(v.first.Extents) {
		err = v.memory.Grow(ctx, v.rest.largest-layoutBytes(v.first.Extents))
	}
	return err
}

// awaitScan gives no turn to a reader that has hung up while it waited. Those who still wait would time out behind it, and leave in their turn.
// One that need not wait is served, as it may have closed only its own half of the connection.
func (f *finder) awaitScan(ctx context.Context, weight int64) (flow.Claim, error) {
	if permit, ok := f.scans.TryAcquire(flowKeyOf(ctx), weight); ok {
		return permit, nil
	}
	permit, err := f.scans.Acquire(ctx, flowKeyOf(ctx), weight)
	if err == nil && sender.From(ctx).Left() {
		permit.Release()
		err = ErrOverloaded
	}
	return permit, err
}

// scan visits the pages of a layout. The version that its read has found stands, as long as the file has its bytes.
// Otherwise a read of a busy log's end would grow while it waits for its turn and for the shard, and so make the next wait longer still (journal/coming-back-from-a-stall.md).
func (f *finder) scan(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery, found *catalog.Answer, visit func(*catalog.Answer) error) error {
	if fileQuery.Detail || fileQuery.Period != nil {
		return f.meta.Scan(ctx, flowKeyOf(ctx), shard, fileQuery, visit)
	}
	asFound, then := fileQuery.CloneVT(), found.Result.Info
	asFound.From, asFound.To = found.From, found.To
	err := f.meta.Scan(ctx, flowKeyOf(ctx), shard, asFound, func(page *catalog.Answer) error {
		now := page.Result.GetInfo() // All pages are of one view.
		if page.Outcome() != catalog.Outcome_OUTCOME_DONE || now.GetFile() != then.File || now.GetRewriteVersion() != then.RewriteVersion {
			return errRewritten
		}
		page.Result, page.Origin, page.Description = found.Result, found.Origin, found.Description
		return visit(page)
	})
	if !errors.Is(err, errRewritten) {
		return err
	}
	return f.meta.Scan(ctx, flowKeyOf(ctx), shard, fileQuery, visit)
}

var errRewritten = errors.New("the file no longer has the bytes that its read has found")

func layoutBytes(extents []*entry.Extent) (bytes int64) {
	for _, x := range extents[min(fewExtents, len(extents)):] {
		bytes += extentBytes + int64(len(x.Chunk.Macs)+len(x.Times)+x.Chunk.Compression.SizeVT())
	}
	return bytes
}

// Stat describes a file's current version.
func (s *Service) Stat(ctx context.Context, name string) (*catalog.Info, error) {
	if err := s.checkName(ctx, name); err != nil {
		return nil, err
	}
	return s.finder.stat(ctx, name)
}

// OwnNames returns the bucket that a name's file belongs to, and all its names there.
func (s *Service) OwnNames(ctx context.Context, name string) (bucket string, names []string, _ error) {
	if err := s.checkName(ctx, name); err != nil {
		return "", nil, err
	}
	v, err := s.finder.find(ctx, &catalog.FileQuery{Target: &catalog.Target{Name: name}, Detail: true}, s.finder.ask)
	if err != nil {
		return "", nil, err
	}
	defer v.close()
	for _, link := range v.first.Entry.Links {
		if !link.Guest {
			names = append(names, link.Name)
		}
	}
	return cmp.Or(v.first.Entry.Bucket(), entry.BucketOf(name)), names, nil
}

func (f *finder) stat(ctx context.Context, name string) (*catalog.Info, error) {
	return f.statBy(ctx, name, f.ask)
}

func (f *finder) statBy(ctx context.Context, name string, ask asker) (*catalog.Info, error) {
	v, err := f.find(ctx, &catalog.FileQuery{Target: &catalog.Target{Name: name}}, ask)
	if err != nil {
		return nil, err
	}
	v.close()
	return v.first.Result.Info, nil
}
