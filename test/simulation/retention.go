package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const retainingBucket = "retaining"

// RunRetaining is Run with an admin who retains some files, and then tries all ways to change them.
func RunRetaining(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		c.retaining = true
		return direct(c, endureFaults)
	})
}

// retainer is the only client of its bucket. It loses interest in a file once the retention may have run out.
type retainer struct {
	*load
	span time.Duration
	// names are all that it has used.
	names []string
}

type retainedFile struct {
	name string
	content
	// until is on the shard's clock.
	until int64
}

func (l *load) retainFiles() {
	r := &retainer{load: l}
	l.lastWords = append(l.lastWords, r.deleteAll)
	_ = l.persist(func(ctx context.Context, g *node.Gateway) error {
		return g.Buckets.Put(ctx, buckets.Call{Bucket: retainingBucket}, nil)
	})
	for round := 0; l.world.Elapsed() < l.end; round++ {
		r.span = l.world.Between(10*time.Second, 40*time.Second)
		kept := r.cover(fmt.Sprint(round, "/"))
		for end := min(l.world.Elapsed()+2*r.span, l.end); len(kept) > 0 && l.world.Elapsed() < end; l.sleepIntoBurst() {
			kept = slices.DeleteFunc(kept, func(f *retainedFile) bool { return l.world.Chance(0.5) && !r.try(f) })
		}
	}
}

func (r *retainer) name(key string) string {
	r.names = append(r.names, retainingBucket+"/"+key)
	return r.names[len(r.names)-1]
}

func (r *retainer) change(request files.Request, data []byte) answer {
	request.IdempotencyKey = fmt.Sprint(r.world.Rand().Uint64())
	a := r.retry(&operation{kind: kindChange, request: request, data: data})
	r.note("retention: %v %s %s: {%v} %v", request.Verb, request.Name, request.Destination, a.info, a.err)
	return a
}

func (r *retainer) create(key string) *retainedFile {
	f, data := &retainedFile{name: r.name(key)}, profile{}.drawData(r.world)
	made := r.change(files.Request{Verb: catalog.Verb_VERB_PUT, Name: f.name}, data)
	f.content, f.until = content{}.overwritten(0, data), made.info.GetModifiedAt()+int64(r.span)
	return f
}

// cover brings files under a retention that comes with a lifetime of a second, in each of the ways that there are.
func (r *retainer) cover(prefix string) []*retainedFile {
	r.setRules(nil)
	kept := []*retainedFile{r.create(prefix + "old"), r.create(prefix + "older")}
	rules := []*entry.Rule{{Name: prefix, Prefix: prefix, Retention: int64(r.span), Expiry: &entry.Expiry{Ttl: int64(time.Second)}}}
	if r.world.Chance(0.5) {
		r.storeRules(rules)
		r.setRules(nil)
		return kept
	}
	r.setRules(rules, prefix)
	for _, verb := range []catalog.Verb{catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME} {
		f, to := r.create("outside/"+prefix+verb.String()), r.name(prefix+verb.String())
		if r.change(files.Request{Verb: verb, Name: f.name, Destination: to}, nil); verb == catalog.Verb_VERB_RENAME {
			f.name = to
		}
		kept = append(kept, f)
	}
	if kept = append(kept, r.create(prefix+"new")); r.world.Chance(0.5) {
		r.setRules(nil)
	}
	return kept
}

func (r *retainer) setRules(rules []*entry.Rule, existing ...string) {
	call := buckets.Call{Bucket: retainingBucket, IdempotencyKey: fmt.Sprint(r.world.Rand().Uint64()), Existing: existing}
	_ = r.persist(func(ctx context.Context, g *node.Gateway) error { return g.Buckets.SetRules(ctx, call, rules) })
}

// storeRules gives up once the root group has them, so that a shard may hear of them only with their removal.
func (r *retainer) storeRules(rules []*entry.Rule) {
	call := buckets.Call{Bucket: retainingBucket, IdempotencyKey: rules[0].Name}
	for stored, patience := false, r.world.Between(time.Millisecond, 10*time.Millisecond); !stored; patience = min(2*patience, time.Minute) {
		_ = r.tell(func(ctx context.Context, g *node.Gateway) error {
			hasty, cancel := g.Runtime.WithTimeout(ctx, patience)
			defer cancel()
			missed := g.Buckets.SetRules(hasty, call, rules) != nil
			current, err := g.Meta.RefreshRoster(ctx)
			if stored = stored || len(current.GetRuleSet().In(retainingBucket)) > 0; stored && missed {
				r.record.exercised["retention: a shard may have missed it"]++
			}
			return err
		})
		r.sleepBetween(0, patience)
	}
}

// try makes one request, and reports whether the file is still known to be as it was.
func (r *retainer) try(f *retainedFile) bool {
	switch draw := r.world.Rand().IntN(12); {
	case draw < 2:
		got := r.retry(&operation{kind: kindRead, request: files.Request{Name: f.name}})
		return r.holds(f, "a read", got.err == nil && got.read == f.fingerprint && got.info.RetainedUntil >= f.until)
	case draw == 2:
		return r.grow(f)
	case draw == 3:
		return r.holds(f, "a new tier", r.change(files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: f.name, Tier: entry.Tier_TIER_COLD}, nil).err == nil)
	}
	other, elsewhere := fmt.Sprint("outside/", len(r.names)), f.size+1
	if f.size > 0 && r.world.Chance(0.8) {
		elsewhere = r.world.Rand().Int64N(f.size)
	}
	request, data := files.Request{Name: f.name, Verb: oneOf(r.world, forbiddenVerbs...)}, []byte(nil)
	switch request.Verb {
	case catalog.Verb_VERB_PUT:
		data = []byte("forged")
	case catalog.Verb_VERB_OVERWRITE:
		data, request.Offset = []byte("forged"), elsewhere
	case catalog.Verb_VERB_TRUNCATE:
		request.Offset = elsewhere
	case catalog.Verb_VERB_SET_EXPIRY:
		request.Expiry = &entry.Expiry{At: f.until - 1}
	case catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME:
		if request.Destination = r.name(other); request.Verb == catalog.Verb_VERB_RENAME && r.world.Chance(0.5) {
			request.Name, request.Destination = r.create(other).name, f.name
		}
	}
	return r.holds(f, request.Verb.String(), errors.Is(r.change(request, data).err, files.ErrRetained))
}

var forbiddenVerbs = []catalog.Verb{
	catalog.Verb_VERB_PUT, catalog.Verb_VERB_OVERWRITE, catalog.Verb_VERB_TRUNCATE, catalog.Verb_VERB_DELETE,
	catalog.Verb_VERB_SET_EXPIRY, catalog.Verb_VERB_LINK, catalog.Verb_VERB_RENAME,
}

func (r *retainer) grow(f *retainedFile) bool {
	data := profile{}.drawData(r.world)
	got := r.change(files.Request{Verb: catalog.Verb_VERB_APPEND, Name: f.name}, data)
	at := got.info.GetModifiedAt()
	if !r.holds(f, "an append", got.err == nil && at < f.until && got.info.Offset == f.size && got.info.RetainedUntil >= at+int64(r.span)) {
		return false
	}
	f.content, f.until = f.overwritten(f.size, data), at+int64(r.span)
	return true
}

// holds fails the run if a request has found a file unprotected before its time.
func (r *retainer) holds(f *retainedFile, what string, protected bool) bool {
	switch left := trueTime(f.until) - r.world.Elapsed(); {
	case protected:
		r.record.exercised["retention: held against "+what]++
	case left > clockError:
		r.world.Fail(fmt.Errorf("%s got round the retention of %s, which had %v left", what, f.name, left))
	default:
		r.record.exercised["retention: ran out"]++
	}
	return protected
}

// deleteAll holds that each retention ends.
func (r *retainer) deleteAll() error {
	deadline := r.world.Elapsed() + time.Minute
	for _, name := range r.names {
		for errors.Is(r.change(files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}, nil).err, files.ErrRetained) {
			if r.sleep(time.Second); r.world.Elapsed() > deadline {
				return fmt.Errorf("the retention of %s does not end", name)
			}
		}
	}
	return nil
}
