package hot

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// record is an entry in a form that takes no decoding, and has few pointers. A test fails until each field
// of an entry is either kept here or named in fits.
type record struct {
	name string
	// These four are shared with the entries that are made from the record. Nobody changes them in place,
	// except that lastPage may grow beyond its length.
	lastPage   []byte
	expiry     *entry.Expiry
	attributes *entry.Attributes
	rare       *rare

	id, layout, version, contentVersion, rewriteVersion, followedChange, notedSince uint64
	size, extents, lastPageFrom                                                     int64
	createdAt, modifiedAt, horizon, expiryCheck, transitionCheck, retention         int64
	generation, origin                                                              uint64
	round, marks, passMarks                                                         uint64
	due, dirtyFrom, cursor, stagedExtents, stagedBytes                              int64
	writesProcess                                                                   uint64
	writesLatest, writesMoment, writesOthers                                        int64
	tier                                                                            entry.Tier
	expirySource                                                                    entry.ExpirySource
	permanentHolds, ingested, sizedEtag                                             bool
}

// rare has the fields that are zero in most files, and that no append changes twice.
type rare struct {
	beforeAppends                                                                          *entry.Content
	adjustments, expiryChanges, tierChanges, replacedExpiryChanges, conditionalTierChanges *entry.Arrivals
	ruledAs, slidesAs, copyOf                                                              string
	tierSetAt, lastNamedAt, namedAt, createdDoubt, modifiedDoubt, postponedUntil           int64
	cutVersion                                                                             uint64
	refusals                                                                               uint32
	awaitedCode                                                                            entry.Code
	assembled                                                                              bool
}

var noRare rare

// fits reports whether a record can say all about an entry: that of a live file with one ordinary name.
func fits(e *entry.Entry) bool {
	if len(e.GetLinks()) != 1 || e.Progress == nil || e.Writes == nil {
		return false
	}
	link := e.Links[0]
	return !link.Guest && !link.Ruling && link.FrozenBy == 0 && link.StandsFor == 0 && !e.RulingPresumed && e.FormerNames == nil &&
		e.EditSource == nil && e.EditSourceFile == 0 && e.Trashed == nil && e.TrashAs == "" && e.TrashAsOf == 0 && !e.TrashAsGuest
}

// take overwrites the record with an entry that fits.
func (r *record) take(e *entry.Entry) {
	link, p, writes := e.Links[0], e.Progress, e.Writes
	seldom := rare{
		beforeAppends: e.BeforeAppends, adjustments: e.Adjustments, expiryChanges: e.ExpiryChanges, tierChanges: e.TierChanges,
		replacedExpiryChanges: e.ReplacedExpiryChanges, conditionalTierChanges: e.ConditionalTierChanges,
		ruledAs: e.RuledAs, slidesAs: e.SlidesAs, copyOf: e.CopyOf, tierSetAt: e.TierSetAt, lastNamedAt: e.LastNamedAt, namedAt: link.NamedAt,
		createdDoubt: e.CreatedDoubt, modifiedDoubt: e.ModifiedDoubt, postponedUntil: p.PostponedUntil, cutVersion: e.CutVersion,
		refusals: p.Refusals, awaitedCode: p.AwaitedCode, assembled: e.Assembled,
	}
	if seldom == noRare {
		r.rare = &noRare
	} else if r.rare == nil || seldom != *r.rare {
		r.rare = new(seldom)
	}
	r.name, r.lastPage, r.expiry, r.attributes = link.Name, e.LastPage, e.Expiry, e.Attributes
	r.id, r.layout, r.version, r.contentVersion, r.rewriteVersion = e.Id, e.Layout, e.Version, e.ContentVersion, e.RewriteVersion
	r.followedChange, r.notedSince, r.size, r.extents, r.lastPageFrom = e.FollowedChange, e.NotedSince, e.Size, e.Extents, e.LastPageFrom
	r.createdAt, r.modifiedAt, r.horizon, r.expiryCheck, r.transitionCheck = e.CreatedAt, e.ModifiedAt, e.Horizon, e.ExpiryCheck, e.TransitionCheck
	r.generation, r.origin, r.round, r.marks, r.passMarks = link.Generation, link.Origin, p.Round, p.Marks, p.PassMarks
	r.due, r.dirtyFrom, r.cursor, r.stagedExtents, r.stagedBytes = p.Due, p.DirtyFrom, p.Cursor, p.StagedExtents, p.StagedBytes
	r.writesProcess, r.writesLatest, r.writesMoment, r.writesOthers = writes.Process, writes.Latest, writes.Moment, writes.Others
	r.retention = e.Retention
	r.tier, r.expirySource, r.permanentHolds, r.ingested, r.sizedEtag = e.Tier, e.ExpirySource, e.PermanentHolds, e.Ingested, e.SizedEtag
}

// opened is the memory of an entry that is made from a record.
type opened struct {
	entry    entry.Entry
	links    [1]*entry.Link
	link     entry.Link
	progress entry.Progress
	writes   entry.Arrivals
}

// open undoes take.
func (r *record) open(m *opened) *entry.Entry {
	seldom := r.rare
	m.links[0] = &m.link
	m.link = entry.Link{Name: r.name, Generation: r.generation, Origin: r.origin, NamedAt: seldom.namedAt}
	m.writes = entry.Arrivals{Process: r.writesProcess, Latest: r.writesLatest, Moment: r.writesMoment, Others: r.writesOthers}
	m.progress = entry.Progress{
		Round: r.round, Marks: r.marks, PassMarks: r.passMarks, Due: r.due, DirtyFrom: r.dirtyFrom, Cursor: r.cursor,
		StagedExtents: r.stagedExtents, StagedBytes: r.stagedBytes,
		PostponedUntil: seldom.postponedUntil, Refusals: seldom.refusals, AwaitedCode: seldom.awaitedCode,
	}
	m.entry = entry.Entry{
		Links: m.links[:], Progress: &m.progress, Writes: &m.writes, LastPage: r.lastPage, Expiry: r.expiry, Attributes: r.attributes,
		Id: r.id, Layout: r.layout, Version: r.version, ContentVersion: r.contentVersion, RewriteVersion: r.rewriteVersion,
		FollowedChange: r.followedChange, NotedSince: r.notedSince, Size: r.size, Extents: r.extents, LastPageFrom: r.lastPageFrom,
		CreatedAt: r.createdAt, ModifiedAt: r.modifiedAt, Horizon: r.horizon, ExpiryCheck: r.expiryCheck, TransitionCheck: r.transitionCheck,
		Tier: r.tier, ExpirySource: r.expirySource, PermanentHolds: r.permanentHolds, Ingested: r.ingested, SizedEtag: r.sizedEtag, Retention: r.retention,

		BeforeAppends: seldom.beforeAppends, Adjustments: seldom.adjustments, ExpiryChanges: seldom.expiryChanges, TierChanges: seldom.tierChanges,
		ReplacedExpiryChanges: seldom.replacedExpiryChanges, ConditionalTierChanges: seldom.conditionalTierChanges,
		RuledAs: seldom.ruledAs, SlidesAs: seldom.slidesAs, CopyOf: seldom.copyOf, TierSetAt: seldom.tierSetAt, LastNamedAt: seldom.lastNamedAt,
		CreatedDoubt: seldom.createdDoubt, ModifiedDoubt: seldom.modifiedDoubt, CutVersion: seldom.cutVersion, Assembled: seldom.assembled,
	}
	return &m.entry
}

// encoder turns records into what the store would have for them. It allocates nothing once it has been used.
type encoder struct {
	memory  opened
	encoded []byte
}

// encode returns bytes that are valid until the next call.
func (c *encoder) encode(r *record) []byte {
	e := r.open(&c.memory)
	size := e.SizeVT()
	c.encoded = slices.Grow(c.encoded[:0], size)[:size]
	if _, err := e.MarshalToSizedBufferVT(c.encoded); err != nil {
		panic(err) // Generated proto3 marshalling has no way to fail.
	}
	return c.encoded
}
