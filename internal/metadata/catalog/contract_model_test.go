package catalog

import (
	"maps"
	"math"
	"slices"
	"strings"
)

// This is what docs/api/buckets.md says about the lives of files. It shares no code with the state machines,
// and visits every file at every change. contract_test.go holds them against it.

const forEver = math.MaxInt64

// life is a time to live, from a file's creation or from its last change.
type life struct {
	ttl    int64
	slides bool
}

func (l life) covers(other life) bool {
	return l.ttl == forEver || l.ttl >= other.ttl && (l.slides || !other.slides)
}

type contractRule struct {
	life
	// prefix begins with the bucket. It is empty if there is no rule.
	prefix   string
	existing bool
}

type contractRules []contractRule

func (rules contractRules) of(name string) contractRule {
	best := contractRule{life: life{ttl: forEver}}
	for _, rule := range rules {
		if strings.HasPrefix(name, rule.prefix) && len(rule.prefix) > len(best.prefix) {
			best = rule
		}
	}
	return best
}

// grant is a life that the rule of a name has given a file.
type grant struct {
	life
	name string
}

type contractFile struct {
	created, modified int64
	// own is set if a request has given the only grant.
	own, ingested bool
	grants        []grant
	// home is its bucket. names says of each whether its rules count.
	home  string
	names map[string]bool
	// protected is set while the trash of a bucket that it has no name in would take it, and asGuest if it was only a guest there.
	protected, asGuest bool
	// trashedUntil is zero outside the trash.
	trashedUntil int64
}

func (f *contractFile) clone() *contractFile {
	other := *f
	other.grants, other.names = slices.Clone(f.grants), maps.Clone(f.names)
	return &other
}

func (f *contractFile) expiresAt() (at int64) {
	for _, g := range f.grants {
		switch {
		case g.ttl == forEver:
			at = forEver
		case g.slides:
			at = max(at, f.modified+g.ttl)
		default:
			at = max(at, f.created+g.ttl)
		}
	}
	if f.trashedUntil != 0 {
		return min(at, f.trashedUntil)
	}
	return at
}

func (f *contractFile) rulingNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.names)), func(name string) bool { return !f.names[name] })
}

func (f *contractFile) under(rules contractRules, name string) grant {
	l := rules.of(name).life
	return grant{life{l.ttl, l.slides || f.ingested}, name}
}

// comeUnder follows a put, a link, a rename or a restore. A name without a rule changes nothing.
func (f *contractFile) comeUnder(rules contractRules) {
	for _, name := range f.rulingNames() {
		if !f.own && rules.of(name).prefix != "" {
			f.grants = append(f.grants, f.under(rules, name))
		}
	}
}

func (f *contractFile) ingest() {
	f.ingested = true
	for i := range f.grants {
		f.grants[i].slides = f.grants[i].slides || !f.own
	}
}

// owes reports whether the file would have a shorter life without what a name's rule has given it.
func (f *contractFile) owes(name string) bool {
	return slices.ContainsFunc(f.grants, func(g grant) bool {
		return g.name == name && !slices.ContainsFunc(f.grants, func(other grant) bool { return other.name != name && other.covers(g.life) })
	})
}

// follow applies the rules of the names for which they have changed. The contract leaves open whether a former name still
// counts once another has given as much. So the file gets such a life if the real one has it.
func (f *contractFile) follow(rules contractRules, changed func(name string) bool, has func(life) bool) {
	names := f.rulingNames()
	if f.own {
		return
	}
	if len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !rules.of(name).existing }) {
		f.grants = nil
		f.comeUnder(rules)
		return
	}
	for _, g := range f.grants {
		names = append(names, g.name)
	}
	slices.Sort(names)
	var given []grant
	for _, name := range slices.Compact(names) {
		if g := f.under(rules, name); changed(name) && (f.names[name] || f.owes(name) || has(g.life)) {
			given = append(given, g)
		}
	}
	f.grants = append(f.grants, given...)
}

func (f *contractFile) hasNameAtHome() bool { return f.hasSayIn(f.home) }

func (f *contractFile) hasSayIn(bucket string) bool {
	return slices.ContainsFunc(f.rulingNames(), func(name string) bool { return name[:1] == bucket })
}

// lose ends a name. A file that has only guests left has no bucket.
func (f *contractFile) lose(name string) {
	had, wasGuest := f.hasSayIn(bucketWithTrash), f.home != bucketWithTrash
	if delete(f.names, name); !f.hasNameAtHome() {
		f.home = ""
	}
	if had && !f.hasSayIn(bucketWithTrash) {
		f.protected, f.asGuest = true, wasGuest
	}
}

// gain gives the file a name beside another, or in its place. Buckets have names of one letter.
func (f *contractFile) gain(verb Verb, from, to string) {
	bucket, sameBucket := to[:1], from[:1] == to[:1]
	moves := verb == Verb_VERB_RENAME && !sameBucket
	f.names[to] = moves || bucket == f.home || sameBucket && f.names[from]
	if verb == Verb_VERB_RENAME && from != to {
		protected, asGuest := f.protected, f.asGuest
		f.lose(from)
		f.protected, f.asGuest = protected, asGuest
	}
	if moves && f.home == "" {
		f.home, f.protected = bucket, false
		for name := range f.names {
			f.names[name] = f.names[name] || name[:1] == bucket
		}
	}
}
