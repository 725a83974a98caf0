package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node"
)

const trashBucket = "recycled"

// useTrash sets up trashes. The other clients' bucket gets a short one, which must change none of
// their answers, and be empty in the end. A second bucket keeps files for longer than any run, and has clients of its own.
func (l *load) useTrash() {
	l.setTrash(roster.DefaultBucket, oneOf[uint32](l.world, 2, 20, 200))
	l.setTrash(trashBucket, 24*3600)
	l.record.exercised["trash: allowed under faults"] += min(max(int(l.end-l.world.Elapsed()), 0), 1)
	jobs := []func(){l.trashMortalFiles}
	for i := range 2 {
		r := &recycler{load: l, prefix: fmt.Sprint(i, "/"), live: map[string]content{}}
		l.lastWords, jobs = append(l.lastWords, r.restoreAndPurgeAll), append(jobs, r.run)
	}
	task.All(l.director, jobs...)
}

func (l *load) setTrash(bucket string, seconds uint32) {
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
		return g.Buckets.Put(ctx, buckets.Call{Bucket: bucket, Settings: &entry.BucketSettings{TrashSeconds: &seconds}}, nil)
	})
}

func (l *load) listTrash(prefix string) []files.Trashed {
	for ; ; l.sleepBetween(0, 2*time.Second) {
		listed, err := ask(l.anyGateway(), time.Minute, func(ctx context.Context, g *node.Gateway) ([]files.Trashed, error) {
			page, _, err := g.Files.BrowseTrash(ctx, files.Listing{Bucket: trashBucket, Prefix: prefix, Limit: files.MaxListed})
			return page, err
		})
		if err == nil {
			return listed
		}
	}
}

// changeOnce repeats a change under one key until it is answered.
func (l *load) changeOnce(request files.Request, data []byte) answer {
	request.Name, request.IdempotencyKey = trashBucket+"/"+request.Name, fmt.Sprint(l.world.Rand().Uint64())
	l.note("trash: %v %s %s", request.Verb, request.Name, request.Destination)
	return l.retry(&operation{kind: kindChange, request: request, data: data})
}

// trashMortalFiles holds that a file's own expiry wins. The end of the run finds any that has stayed.
func (l *load) trashMortalFiles() {
	for round := 0; l.world.Elapsed() < l.end; round++ {
		key, life := fmt.Sprintf("mortal/%d/", round), l.world.Between(time.Second, 20*time.Second)
		put := l.changeOnce(files.Request{Verb: catalog.Verb_VERB_PUT, Name: key, Expiry: &entry.Expiry{Ttl: int64(life)}}, []byte(key))
		l.changeOnce(files.Request{Verb: catalog.Verb_VERB_DELETE, Name: key}, nil)
		for _, trashed := range l.listTrash(key) {
			if l.record.exercised["trash: a mortal file"]++; put.err == nil && trashed.ExpiresAt != put.info.ExpiresAt {
				l.world.Fail(fmt.Errorf("the trash keeps {%v} until %d", put.info, trashed.ExpiresAt))
			}
		}
		l.sleepBetween(5*time.Second, 20*time.Second)
	}
}

// recycler is the only client of a few keys. It asks only for what must succeed, so it always knows what they and their trash hold.
type recycler struct {
	*load
	prefix string
	live   map[string]content
	// trashed are in the order of their deletions.
	trashed []*trashedFile
}

type trashedFile struct {
	key string
	// id is zero until a listing has shown it.
	id uint64
	content
}

func (r *recycler) run() {
	for r.sleepIntoBurst(); r.world.Elapsed() < r.end; r.sleepIntoBurst() {
		for r.world.Chance(0.6) {
			if err := r.step(); err != nil {
				r.world.Fail(err)
			}
		}
	}
}

func (r *recycler) step() error {
	key, other := r.prefix+oneOf(r.world, "a", "b", "c"), r.prefix+oneOf(r.world, "a", "b", "c")
	file, exists := r.live[key]
	data := profile{large: 0.01}.drawData(r.world)
	switch draw := r.world.Rand().IntN(16); {
	case !exists && len(r.trashed) > 0 && draw < 8:
		return r.restore(oneOf(r.world, r.trashed...), key)
	case !exists || draw < 8:
		r.live[key] = file.overwritten(file.size, data)
		return r.changeOnce(files.Request{Verb: catalog.Verb_VERB_APPEND, Name: key}, data).err
	case draw == 8:
		r.live[key] = content{}.overwritten(0, data)
		return r.lose(key, file, files.Request{Verb: catalog.Verb_VERB_PUT, Name: key}, data)
	case draw == 9 && file.size > 0:
		r.live[key] = content{}
		return r.lose(key, file, files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Name: key}, nil)
	case draw == 10:
		return r.delete(key)
	case draw == 11 && len(r.trashed) > 0:
		return r.purge(oneOf(r.world, r.trashed...))
	case draw < 15 && other != key:
		return r.rename(key, other)
	default:
		return r.changeOnce(files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: key, Tier: entry.Tier_TIER_COLD}, nil).err
	}
}

func (r *recycler) delete(key string) error {
	defer delete(r.live, key)
	return r.lose(key, r.live[key], files.Request{Verb: catalog.Verb_VERB_DELETE, Name: key}, nil)
}

func (r *recycler) rename(from, to string) error {
	request := files.Request{Verb: catalog.Verb_VERB_RENAME, Name: from, Destination: trashBucket + "/" + to}
	replaced, taken := r.live[to]
	r.live[to] = r.live[from]
	if delete(r.live, from); taken {
		return r.lose(to, replaced, request, nil)
	}
	return r.changeOnce(request, nil).err
}

// lose makes a change that must add one file to the trash, by the time that it is answered.
func (r *recycler) lose(key string, lost content, request files.Request, data []byte) error {
	r.trashed = append(r.trashed, &trashedFile{key: key, content: lost})
	r.record.exercised["trash: "+request.Verb.String()]++
	return errors.Join(r.changeOnce(request, data).err, r.compareListing())
}

func (r *recycler) compareListing() error {
	listed := r.listTrash(r.prefix)
	for _, want := range r.trashed {
		i := slices.IndexFunc(listed, func(got files.Trashed) bool {
			return got.Key == want.key && got.Size == want.size && (got.ID == want.id || want.id == 0)
		})
		if i < 0 {
			return fmt.Errorf("the trash lacks %s, of %d bytes and with the id %d", want.key, want.size, want.id)
		}
		want.id = listed[i].ID
		listed = slices.Delete(listed, i, i+1)
	}
	if len(listed) > 0 {
		return fmt.Errorf("the trash has too much: %+v", listed)
	}
	return nil
}

func (r *recycler) takeOut(file *trashedFile, take func(context.Context, *files.Service, files.TrashCall) error) error {
	call := files.TrashCall{Bucket: trashBucket, ID: file.id, IdempotencyKey: "once"}
	r.trashed = slices.DeleteFunc(r.trashed, func(other *trashedFile) bool { return other == file })
	err := r.persist(func(ctx context.Context, g *node.Gateway) error { return take(ctx, g.Files, call) }, files.ErrNotFound, files.ErrExists)
	if err != nil {
		return fmt.Errorf("the trash does not give up %s with the id %d: %w", file.key, file.id, err)
	}
	return r.compareListing()
}

func (r *recycler) purge(file *trashedFile) error {
	return r.takeOut(file, func(ctx context.Context, s *files.Service, call files.TrashCall) error { return s.Purge(ctx, call) })
}

func (r *recycler) restore(file *trashedFile, key string) error {
	name := trashBucket + "/" + key
	destination := strings.TrimPrefix(name, trashBucket+"/"+file.key) // Its own name goes without saying.
	if err := r.takeOut(file, func(ctx context.Context, s *files.Service, call files.TrashCall) error {
		_, err := s.Undelete(ctx, call, destination)
		return err
	}); err != nil {
		return err
	}
	r.live[key] = file.content
	r.record.exercised["trash: restored"]++
	if got := r.retry(&operation{kind: kindRead, request: files.Request{Name: name}}); got.err != nil || got.read != file.fingerprint {
		return errors.Join(fmt.Errorf("the trash gave back other bytes than %s had: {%v}", file.key, got.info), got.err)
	}
	return nil
}

// restoreAndPurgeAll reads what has lain in the trash through all the faults, repairs and repacks.
func (r *recycler) restoreAndPurgeAll() (err error) {
	for _, key := range []string{"a", "b", "c"} {
		if _, exists := r.live[r.prefix+key]; exists {
			err = errors.Join(err, r.delete(r.prefix+key))
		}
	}
	for key := r.prefix + "last"; len(r.trashed) > 0 && err == nil; {
		if err = r.restore(r.trashed[0], key); err == nil {
			err = r.delete(key)
			err = errors.Join(err, r.purge(r.trashed[len(r.trashed)-1]))
		}
	}
	return err
}
