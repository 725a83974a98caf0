package backup

import (
	"context"
	"iter"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
)

// rename keeps the claims in step with a file's names.
func (s *state) rename(id uint64, before, after []string) {
	if slices.Equal(before, after) {
		return
	}
	for _, name := range before {
		s.claims.Delete(nameKey(name) + fileKey(id))
	}
	for _, name := range after {
		s.claims.Add(nameKey(name) + fileKey(id))
	}
}

// claimants yields, in order, the key of each name within a prefix, with the files that have it. The slice is used again.
func (s *state) claimants(prefix string) iter.Seq2[string, []uint64] {
	return func(yield func(string, []uint64) bool) {
		var name string
		var files []uint64
		for claim := range s.claims.Within(prefix) {
			if next := claim[:len(claim)-len(fileKey(0))]; next != name {
				if len(files) > 0 && !yield(name, files) {
					return
				}
				name, files = next, files[:0]
			}
			files = append(files, fileIn(claim))
		}
		if len(files) > 0 {
			yield(name, files)
		}
	}
}

// lastSeen chooses among the files that have one name.
func (s *state) lastSeen(files []uint64) (last uint64) {
	if len(files) == 1 {
		return files[0]
	}
	var seen int64
	for _, id := range files {
		if f := s.file(id); f != nil && f.seen > seen {
			last, seen = id, f.seen
		}
	}
	return last
}

// owner returns the file that was last seen with a name, or 0.
func (s *state) owner(name string) uint64 {
	for _, files := range s.claimants(nameKey(name)) {
		return s.lastSeen(files)
	}
	return 0
}

// listing has a file or anyFile for each [nameKey].
type listing = scratch.Table[uint64]

// settleNames looks at those files again that were renamed or replaced while the round went on: until each name that
// is listed has a file or has been found free, and no name has two. It returns the names of the files that are unread.
func (r *round) settleNames(ctx context.Context, source changes) (unread []string, _ error) {
	const looks = 6
	s := r.chain.state
	listed, byID, byName := newTable(s, numberCodec), newTable(s, wantCodec), newTable(s, wantCodec)
	defer listed.Clear()
	defer byID.Clear()
	defer byName.Clear()
	if err := source.names(ctx, func(name string, file uint64) { listed.Put(nameKey(name), file) }); err != nil {
		return nil, err
	}
	for look := range looks {
		settled := true
		r.findUnsettled(listed, look, func(id uint64) {
			w := want{Wanted: client.Wanted{Content: client.Content{FileID: id}}}
			if f := s.file(id); f != nil {
				w.RewriteVersion, w.Size, w.Earlier = f.rewrite, f.size, f.earlier()
			}
			if settled = false; look < looks-1 { // A look by id may cost a name, so the last is by name.
				byID.Put(fileKey(id), w)
			}
		}, func(name string) {
			settled = false
			byName.Put(name, want{Wanted: client.Wanted{Name: name}})
		})
		if settled {
			break
		} else if err := r.fetch(ctx, byID, exportsAtOnce); err != nil {
			return nil, err
		} else if err := r.fetch(ctx, byName, 1); err != nil {
			return nil, err
		}
	}
	return r.unreadNames(listed), nil
}

// findUnsettled merges the listing with the state's names, and reports what must be looked at again.
func (r *round) findUnsettled(listed *listing, look int, byID func(uint64), byName func(string)) {
	s := r.chain.state
	next, stop := iter.Pull2(listed.All())
	defer stop()
	key, file, more := next()
	judgeListed := func(owner uint64) {
		switch name := nameIn(key); {
		case owner != 0 && (file == anyFile || file == owner), r.free.Has(name), r.isUnread(name, file):
		case look == 0 && file != anyFile:
			byID(file)
		case owner == 0:
			byName(name)
		}
		key, file, more = next()
	}
	for claimed, files := range s.claimants("") {
		for more && key < claimed {
			judgeListed(0)
		}
		if more && key == claimed {
			judgeListed(s.lastSeen(files))
		}
		if len(files) == 1 {
			continue
		}
		for _, id := range files {
			byID(id)
		}
		if look > 0 { // A rename whose gateway has died leaves a name with two files, until somebody asks for it.
			byName(nameIn(claimed))
		}
	}
	for more {
		judgeListed(0)
	}
}

func (r *round) isUnread(name string, file uint64) bool {
	return len(r.unread) > 0 && (r.unread[client.Wanted{Name: name}] || r.unread[client.Wanted{Content: client.Content{FileID: file}}])
}

func (r *round) unreadNames(listed *listing) (names []string) {
	if len(r.unread) == 0 {
		return nil
	}
	for key, file := range listed.All() {
		if r.isUnread(nameIn(key), file) {
			names = append(names, nameIn(key))
		}
	}
	slices.Sort(names)
	return names
}
