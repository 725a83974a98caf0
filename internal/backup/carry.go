package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

// borrowedRewrite is the rewrite version of bytes that have been another file's. No cluster gives it out, and jq can still count that far.
const borrowedRewrite = 1<<53 - 1

// carryUnread looks through all kept points for the last good versions of files that the cluster has lost, if this chain has none now.
func (r *round) carryUnread(ctx context.Context, unread []*client.Exported) error {
	c := r.chain
	isSettled := func(now *client.Exported) bool {
		return c.sought[now.FileID] || c.state.file(now.FileID).names() != nil
	}
	lacking := slices.DeleteFunc(slices.Clone(unread), isSettled)
	if len(lacking) == 0 {
		return nil
	}
	h, err := r.Archive.readHistory(ctx)
	if err != nil {
		return err
	}
	roots, _ := h.roots()
	tried := map[id]bool{}
	for _, point := range slices.Backward(h.points()) {
		if len(lacking) == 0 || tried[roots[point]] {
			continue
		}
		tried[roots[point]] = true
		found, err := r.findLastGood(ctx, h, point, lacking)
		if err != nil {
			return err
		} else if err := r.carry(ctx, found); err != nil {
			return err
		}
		lacking = slices.DeleteFunc(lacking, isSettled)
	}
	if mark, err := r.Archive.readMark(ctx); err != nil {
		return err
	} else if mark != h.prunedBefore { // What looked like damage may have been a prune.
		return r.carryUnread(ctx, lacking)
	}
	for _, now := range lacking {
		c.sought[now.FileID] = true
	}
	return nil
}

// findLastGood searches a point and its ancestors. A file that has gone counts too, as a recovery may have brought
// its id back. For a file that was never backed up, the one that it has replaced stands in, as it would after a put.
func (r *round) findLastGood(ctx context.Context, h *history, point id, lacking []*client.Exported) (map[uint64]*file, error) {
	found, owners := map[uint64]*file{}, map[string]uint64{}
	for _, now := range lacking {
		found[now.FileID] = nil
		for _, name := range now.Names {
			owners[name] = now.FileID
		}
	}
	earlier := r.Archive.newState()
	defer earlier.close()
	choose := func(id uint64, f *file) {
		found[id], r.chain.carriedShown[id] = earlier.whole(f), slices.ContainsFunc(f.Description.Names, restore.PublicIn(earlier.Buckets).Shows)
	}
	earlier.departing = func(id uint64, f *file) {
		if earlier.Protocol < r.chain.state.Protocol { // Its description lacks what is new.
			f.Stamp = 0
		}
		if f.names() == nil || earlier.Cluster != r.chain.state.Cluster || r.chain.state.file(id).names() != nil {
			return
		} else if _, isLacking := found[id]; isLacking {
			choose(id, f)
			return
		}
		for _, name := range f.Description.Names {
			if heir, other := owners[name], found[owners[name]]; heir != 0 && (other == nil || other.rewrite == borrowedRewrite && other.seen < f.seen) {
				borrowed := *f
				borrowed.rewrite, borrowed.AsOf, borrowed.Stamp = borrowedRewrite, 0, 0
				choose(heir, &borrowed)
			}
		}
	}
	err := r.Archive.replay(ctx, h, point, earlier)
	for key, f := range earlier.files.All() {
		earlier.departing(fileIn(key), f)
	}
	return found, cmp.Or(err, earlier.space.Err())
}

// carry copies the bytes, because a prune relies on a new index naming only new packs.
func (r *round) carry(ctx context.Context, files map[uint64]*file) error {
	group, uploading := errgroup.WithContext(ctx)
	group.SetLimit(packsAtOnce)
	p := packer{uploads: &uploads{chain: r.chain, group: group, ctx: uploading}}
	blocks := newBlockCache(func(b *block) ([]byte, error) { return r.Archive.readBlock(ctx, b) })
	for _, id := range slices.SortedFunc(maps.Keys(files), func(a, b uint64) int { return cmp.Compare(fileKey(a), fileKey(b)) }) {
		f := files[id]
		if f == nil {
			continue
		}
		if err := p.carry(id, f, blocks); errors.Is(err, ErrDamaged) {
			r.Warn(fmt.Errorf("an earlier version of %q cannot be kept: %w", f.names()[0], err))
		} else if err != nil {
			return errors.Join(err, group.Wait())
		}
	}
	p.flush()
	return group.Wait()
}

func (p *packer) carry(id uint64, f *file, blocks *blockCache) error {
	if f.size < f.Size {
		return errLostIndex
	}
	p.setUnshared(f.Size >= ownPacksBytes)
	for _, x := range f.clipped(p.chain.has(id, f.rewrite), f.Size) {
		if x.length <= 0 { // The cluster has served all of this version.
			break
		}
		if x.block == nil {
			p.skip(id, f.rewrite, piece{Offset: x.offset, Length: x.length})
		} else if _, err := p.copy(id, f.rewrite, x.offset, x.offset+x.length, blocks.open([]extent{x})); err != nil {
			return err
		}
	}
	l := p.lineOf(id, f.rewrite)
	l.Times, l.Version = f.times, &f.version
	return nil
}
