package simulation

import (
	"cmp"
	"slices"
	"time"
)

// life is how long rules keep a file: until both of its spans have run out. The zero value is no rule.
type life struct{ fromCreation, fromChange time.Duration }

func forEver() life { return life{never, never} }

func (l life) longer(other life) life {
	return life{max(l.fromCreation, other.fromCreation), max(l.fromChange, other.fromChange)}
}

// ruling is one revision of the rules for a family: a wide rule for all names, and a narrow one for the first.
type ruling struct {
	previous     *ruling
	wide, narrow life
	// The wide rule is to shorten the lives of existing files too.
	existing bool
}

func (r *ruling) of(name int) life {
	switch {
	case r == nil:
		return life{}
	case name == 0:
		return cmp.Or(r.narrow, r.wide)
	default:
		return r.wide
	}
}

// ruled is the part of a file that rules decide. It is zero if the file has an expiry of its own.
type ruled struct {
	life life
	// origin is one more than the name whose rule gave that life, once the file has had another name.
	origin int
	// slidingOrigin is set likewise if another name's rule gave the span from the last change. The file follows both.
	slidingOrigin int
}

func (r ruled) keptBy(name int, rule life) ruled {
	longer := r.life.longer(cmp.Or(rule, forEver()))
	switch {
	case longer == forEver(), r.origin == 0:
		return ruled{life: longer}
	case longer == r.life:
		return r
	}
	kept := ruled{life: longer, origin: r.origin, slidingOrigin: cmp.Or(r.slidingOrigin, r.origin)}
	if longer.fromCreation > r.life.fromCreation {
		kept.origin = name + 1
	}
	if longer.fromChange > r.life.fromChange {
		kept.slidingOrigin = name + 1
	}
	if longer.fromChange == 0 || kept.slidingOrigin == kept.origin {
		kept.slidingOrigin = 0
	}
	return kept
}

func (r ruled) comesFrom(name int) bool { return name+1 == r.origin || name+1 == r.slidingOrigin }

// named is for a link or a rename.
func (r ruled) named(from, to int, rules *ruling) ruled {
	if r == (ruled{}) || r.life == forEver() {
		return r
	}
	r.origin = cmp.Or(r.origin, from+1)
	if rules.of(to) == (life{}) {
		return r
	}
	return r.keptBy(to, rules.of(to))
}

// outcomesOfRule is outcomes for the arrival of new rules in one shard. Each takes every revision, in order, at an instant of its own.
func (s step) outcomesOfRule(before family) (after []family) {
	if before.rules[s.homes[0]] != s.ruling.previous {
		return nil
	}
	after = []family{before}
	for name, subject := range before.files {
		if subject == nil || slices.Index(before.files[:], subject) < name || !slices.Contains(s.homes, subject.creator.name) {
			continue
		}
		var next []family
		for _, f := range after {
			for _, f := range s.expire(f, name) {
				next = append(next, f.with(subject, s.ruling.applied(f, subject)))
			}
		}
		after = next
	}
	for i := range after {
		for _, home := range s.homes {
			after[i].rules[home] = s.ruling
		}
	}
	return after
}

// namesOf returns a file's names in the order in which they came. Where two rules lengthen a life at once, the origin is the last that does.
func (f family) namesOf(subject *file) (names []int) {
	for name := range f.files {
		if subject != nil && f.files[name] == subject {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b int) int { return cmp.Compare(subject.namedAs[a], subject.namedAs[b]) })
	return names
}

func (r *ruling) applied(f family, old *file) *file {
	if old.ruled == (ruled{}) {
		return old
	}
	names := f.namesOf(old)
	changed := *old
	if r.existing && (r.narrow == life{} || !slices.Contains(names, 0)) {
		if changed.ruled = (ruled{life: r.wide}); len(names) > 1 {
			changed.ruled.origin = names[0] + 1
		}
		return &changed
	}
	for _, origin := range []int{old.ruled.origin, old.ruled.slidingOrigin} {
		if origin != 0 {
			names = append(names, origin-1)
		}
	}
	follow := func(name int) {
		if r.of(name) != r.previous.of(name) || r.existing && (name != 0 || r.narrow == life{}) {
			changed.ruled = changed.ruled.keptBy(name, r.of(name))
		}
	}
	for _, name := range names { // An origin stays one if another rule only becomes as long.
		if changed.ruled.comesFrom(name) {
			follow(name)
		}
	}
	for _, name := range names {
		follow(name)
	}
	return &changed
}
