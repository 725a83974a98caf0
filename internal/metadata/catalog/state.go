package catalog

import (
	"cmp"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

// state is what a shard consists of. A Shard changes it, and a View reads it. Each part
// has key spaces of its own (keys.go), and its fields name the other parts that it uses.
// The parts point at each other, so a state must not be copied.
type state struct {
	core

	// Files.
	names        nameTable        // Which file a name leads to.
	entries      entryTable       // Each file's size, versions, links and expiry.
	pages        pageTable        // Each file's extents.
	layouts      layoutEditor     // Changes to those extents.
	parts        partTable        // The parts of unfinished uploads.
	transactions transactionTable // Links and renames that are under way.
	rules        ruleTable        // The buckets' rules.
	repacks      repackScheduler  // Which file is repacked when.
	feed         changeFeed       // Which files have changed lately.
	usage        usageTable       // What each bucket has, and which buckets are full.

	// What keeps a slab from being deleted, whichever shard is its home.
	leases   leaseTable   // Who may still commit to it, or read it.
	holds    holdTable    // How many of its bytes this shard's files use.
	backRefs backRefTable // Which files those are.

	// The slabs whose home is this shard.
	slabs       slabTable      // Their states and copies.
	inventories inventoryIndex // The same copies, by store.
}

// core is what all parts share: the store, the shard's counters, and the log entry that is being applied.
type core struct {
	Settings
	r       kv.Reader
	summary *Summary

	// A View has none of these. spent is how much of its budget the log entry has used.
	w     *hot.Writer
	index uint64
	stamp Stamp
	spent int
}

func (s *state) open(settings Settings, r kv.Reader) {
	settings.Limits = cmp.Or(settings.Limits, defaultLimits)
	c := &s.core
	*c = core{Settings: settings, r: r, summary: load[Summary](r, summarySpace.key())}
	if c.summary == nil {
		c.summary = &Summary{}
	}
	s.names.core, s.names.records.appendKey = c, appendBindingKey
	s.entries.core, s.entries.rules, s.entries.records.appendKey = c, &s.rules, entrySpace.appendKey
	s.usage.core, s.usage.records.appendKey = c, appendUsageKey
	s.leases.core, s.leases.records.appendKey = c, leaseSpace.appendKey
	s.pages.core, s.parts.core, s.transactions.core, s.rules.core = c, c, c, c
	s.repacks.core, s.backRefs.core, s.inventories.core, s.feed.core = c, c, c, c
	s.holds = holdTable{core: c, leases: &s.leases, backRefs: &s.backRefs}
	s.holds.records.appendKey = holdSpace.appendKey
	s.layouts = layoutEditor{core: c, pages: &s.pages, holds: &s.holds, repacks: &s.repacks}
	s.slabs = slabTable{core: c, leases: &s.leases, backRefs: &s.backRefs, inventories: &s.inventories}
}

// readThrough leaves the leases out, because Recover changes them outside any log entry.
func (s *state) readThrough(user *cacheUser) {
	s.names.records.cached, s.entries.records.cached, s.holds.records.cached = user, user, user
}

// newID returns an id that was never given out before, by any shard.
func (c *core) newID() uint64 {
	c.summary.Ids++
	return entry.NewID(c.Shard, c.summary.Ids)
}
