package entry

import (
	"cmp"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/protocol"
)

// No file expires by a rule that no longer says so. A file whose expiry no request has set lives as long as the
// longest of the rules that one of its names has been under. Only a change that is marked as Existing shortens that,
// and not while the file is retained.

// LifetimeChanges compares two lists of a bucket's rules. It returns a change for each prefix, of files or of uploads,
// whose lifetime differs or is among the existing ones. It returns one for each longer prefix too, to set its names apart.
func LifetimeChanges(before []*Rule, change *RuleChange) []*LifetimeChange {
	files := lifetimeChanges(before, change, change.Bucket+"/", (*Rule).TTL, (*Rule).GetExpiry)
	uploads := lifetimeChanges(before, &RuleChange{Rules: change.Rules}, UploadMark+change.Bucket+"/", (*Rule).GetAbortAfter, uploadExpiry)
	return append(files, uploads...)
}

func lifetimeChanges(before []*Rule, change *RuleChange, root string, setting func(*Rule) int64, expiry func(*Rule) *Expiry) (changes []*LifetimeChange) {
	type scope struct {
		prefix        string
		before, after *Rule
		changed       bool
	}
	old, current := decidingByPrefix(before, setting), decidingByPrefix(change.Rules, setting)
	var prefixes []string
	for _, rule := range slices.Concat(before, change.Rules) {
		if old[rule.Prefix] != nil || current[rule.Prefix] != nil {
			prefixes = append(prefixes, rule.Prefix)
		}
	}
	slices.Sort(prefixes)
	existing := slices.Sorted(slices.Values(change.Existing))
	around := []scope{{}} // Sorted, each prefix follows those that include it.
	for _, prefix := range slices.Compact(prefixes) {
		for !strings.HasPrefix(prefix, around[len(around)-1].prefix) {
			around = around[:len(around)-1]
		}
		wider := around[len(around)-1]
		s := scope{prefix: prefix, before: cmp.Or(old[prefix], wider.before), after: cmp.Or(current[prefix], wider.after)}
		c := &LifetimeChange{Prefix: root + prefix, Before: expiry(s.before), After: expiry(s.after), DueAt: change.DueAt}
		if s.after != nil {
			_, c.Existing = slices.BinarySearch(existing, s.after.Prefix)
		}
		if s.changed = wider.changed || c.matters(); s.changed {
			changes = append(changes, c)
		}
		around = append(around, s)
	}
	return changes
}

func decidingByPrefix(rules []*Rule, setting func(*Rule) int64) map[string]*Rule {
	byPrefix := map[string]*Rule{}
	for _, rule := range rules {
		if rule.beats(byPrefix[rule.Prefix], setting) {
			byPrefix[rule.Prefix] = rule
		}
	}
	return byPrefix
}

func (c *LifetimeChange) matters() bool {
	return c != nil && (c.Existing || !c.Before.EqualVT(c.After))
}

// RuledNames are the names whose rules may keep a file. A link from another bucket gives that bucket no say.
type RuledNames struct {
	// All begins with those that the file has, and may end with former ones.
	All []string
	own int
}

// RuledNames returns none if a request has set the expiry.
func (e *Entry) RuledNames() RuledNames {
	if e.ExpirySource == ExpirySource_EXPIRY_SOURCE_REQUEST {
		return RuledNames{}
	}
	all := e.ownNames()
	own := len(all)
	for _, name := range append([]string{e.RuledAs, e.SlidesAs}, e.FormerNames.GetNames()...) {
		if name != "" && !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return RuledNames{all, own}
}

func (e *Entry) ownNames() (names []string) {
	for _, link := range e.Links {
		if link.HasSay() {
			names = append(names, link.Name)
		}
	}
	return append(names, e.Trashed.GetOtherNames()...)
}

// HasSay reports whether the rules of the link's name count for its file's life.
func (l *Link) HasSay() bool { return !l.Guest || l.Ruling }

// SetExpiry starts a file's lifetime anew, with an expiry of its own or else one that the rules gave it.
func (e *Entry) SetExpiry(expiry *Expiry, source ExpirySource) {
	e.Expiry, e.ExpirySource, e.RuledAs, e.SlidesAs = expiry, source, "", ""
}

// Follow applies one change of rules, given as what it means for each of the names, and reports whether it concerns the file.
// The entry must be settled, and as it was when the change was made. Then the result is the same whenever it is worked out.
// It may clear some of the changes.
func (e *Entry) Follow(names RuledNames, changes []*LifetimeChange) bool {
	at := cmp.Or(changes...).GetAt()
	counted := e.countedAt(names, at)
	spared := cmp.Or(changes...).GetVersion() >= protocol.ListedRetention && e.IsRetainedAt(at)
	shortens := len(counted) > 0 && !e.hasOnlyPresumedSays() && !spared &&
		!slices.ContainsFunc(counted, func(i int) bool { return !changes[i].GetExisting() }) &&
		slices.ContainsFunc(counted, func(i int) bool { return !e.wasWrittenAfterItsEnd(changes[i]) })
	for i := names.own; i < len(changes); i++ {
		if (shortens || !e.owesExpiryTo(names.All[i]) && !e.MayHaveLost(changes[i])) && !slices.Contains(counted, i) { // That name's say has ended.
			changes[i] = nil
		}
	}
	first := slices.IndexFunc(changes, (*LifetimeChange).matters)
	if first < 0 || e.ExpirySource == ExpirySource_EXPIRY_SOURCE_REQUEST || e.ExpiresAt() <= at {
		return false
	}
	version := changes[first].Version
	if shortens {
		e.SetExpiry(changes[counted[0]].After.forFile(), ExpirySource_EXPIRY_SOURCE_RULES)
		if version >= protocol.Safeguards && (len(e.Links)+len(e.Trashed.GetOtherNames()) > 1 || len(counted) > names.own) { // The name may go.
			e.rememberRule(names.All[counted[0]])
		}
	}
	var applied []*LifetimeChange // Hundreds of names may share one.
	apply := func(i int) {
		if c := changes[i]; !slices.Contains(applied, c) && c.matters() {
			applied = append(applied, c)
			e.lengthen(names.All[i], c.After, version)
		}
	}
	for i := range changes { // A rule that gave the expiry keeps its say if another only becomes as long.
		if version >= protocol.Safeguards && e.owesExpiryTo(names.All[i]) {
			apply(i)
		}
	}
	for i := range changes {
		apply(i)
	}
	return true
}

func (e *Entry) owesExpiryTo(name string) bool { return name == e.RuledAs || name == e.SlidesAs }

// Settle decides whether rules gave a file its expiry, given what they have said of each name since the file last followed them.
func (e *Entry) Settle(ruleOf func(name string) *Expiry) {
	if e.ExpirySource != ExpirySource_EXPIRY_SOURCE_UNSETTLED {
		return
	}
	names := e.ownNames()
	if i := slices.IndexFunc(names, func(name string) bool { return e.Expiry.EqualVT(ruleOf(name).forFile()) }); i < 0 {
		e.ExpirySource = ExpirySource_EXPIRY_SOURCE_REQUEST
	} else if e.ExpirySource = ExpirySource_EXPIRY_SOURCE_RULES; len(e.Links) > 1 {
		e.rememberRule(names[i])
	}
}

// SettleExpiry goes before a link or a rename of a name, after which the names no longer tell where the expiry came from.
func (e *Entry) SettleExpiry(rules *RuleSet, name string, version uint32) {
	e.Settle(rules.DefaultExpiry)
	lost := e.HasLostRule()
	if e.rememberRule(name); e.HasLostRule() && !lost && version >= protocol.Safeguards { // Its one rule has changed its anchor.
		e.SlidesAs = name
	}
}

// SettleIfLinked goes before a put under one of the file's names, or the loss of one. Only an older release leaves a linked file unsettled.
func (e *Entry) SettleIfLinked(rules *RuleSet) {
	if len(e.Links) > 1 {
		e.Settle(rules.DefaultExpiry)
	}
}

func (e *Entry) rememberRule(name string) {
	if e.ExpirySource == ExpirySource_EXPIRY_SOURCE_RULES && e.Expiry != nil {
		e.RuledAs = cmp.Or(e.RuledAs, name)
	}
}

// ReplaceExpiry is SetExpiry for a put under one of the file's names. If it has others, the source does not become
// unsettled again, as that name may go.
func (e *Entry) ReplaceExpiry(name string, expiry *Expiry, source ExpirySource) {
	if e.ExpirySource != ExpirySource_EXPIRY_SOURCE_UNSETTLED && (len(e.Links) > 1 || e.Bucket() == "") {
		source = cmp.Or(source, ExpirySource_EXPIRY_SOURCE_RULES)
	}
	e.SetExpiry(expiry, source)
	e.rememberRule(name)
}

// ComeUnder keeps a file for as long as the rule of each of its names says. A name without a rule has no say.
// The version is the one that the file's shard has adopted.
func (e *Entry) ComeUnder(rules *RuleSet, version uint32) {
	if e.ExpirySource == ExpirySource_EXPIRY_SOURCE_RULES {
		e.comeUnder(e.ownNames(), rules, version)
	}
}

func (e *Entry) comeUnder(names []string, rules *RuleSet, version uint32) {
	for _, name := range names {
		if rule := rules.deciding(name, (*Rule).TTL); rule != nil {
			e.lengthen(name, rule.Expiry, version)
		}
	}
}

// lengthen adds the rule of a name to the expiry. If the file remembers who gave that, the name gets the part that it has lengthened.
func (e *Entry) lengthen(name string, ruled *Expiry, version uint32) {
	before, given, lost := e.Expiry, e.anchored(ruled.forFile()), e.HasLostRule()
	switch e.Expiry = before.longer(given); {
	case e.Expiry == nil:
		e.RuledAs, e.SlidesAs = "", ""
	case lost && version >= protocol.Safeguards:
		e.Expiry = e.Expiry.inTwoParts()
	case e.RuledAs == "" || e.Expiry.EqualVT(before):
	case version < protocol.Safeguards:
		e.RuledAs = name
	default:
		e.SlidesAs = cmp.Or(e.SlidesAs, e.RuledAs)
		if given.Slides() && (!before.Slides() || given.Ttl > before.Ttl) {
			e.SlidesAs = name
		}
		if given.Ttl > max(before.Ttl, before.LeastLife) {
			e.RuledAs = name
		}
		if e.SlidesAs == e.RuledAs && e.Expiry.LeastLife == 0 || !e.Expiry.Slides() {
			e.SlidesAs = ""
		}
	}
}

// forFile returns a copy of a rule's expiry in the form that a file has: none if it is permanent.
func (x *Expiry) forFile() *Expiry {
	if x.GetAt() == Never {
		return nil
	}
	return x.CloneVT()
}

// longer returns the expiry that comes when two times to live have both run out.
func (x *Expiry) longer(other *Expiry) *Expiry {
	if x == nil || other == nil {
		return nil
	}
	var fromCreation, fromChange int64
	for _, each := range []*Expiry{x, other} {
		if fromCreation = max(fromCreation, each.Ttl, each.LeastLife); each.Slides() {
			fromChange = max(fromChange, each.Ttl)
		}
	}
	switch fromChange {
	case 0:
		return &Expiry{Ttl: fromCreation}
	case fromCreation:
		return &Expiry{Ttl: fromChange, Anchor: Anchor_ANCHOR_MODIFIED}
	default:
		return &Expiry{Ttl: fromChange, Anchor: Anchor_ANCHOR_MODIFIED, LeastLife: fromCreation}
	}
}
