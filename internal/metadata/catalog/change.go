package catalog

import (
	"cmp"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
)

// judge refuses a user's request, or carries it out. Everything that can refuse it is checked
// before anything is changed.
func (s *Shard) judge(c *Change) *Result {
	if c == nil || !c.wellFormed() {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	s.endBarrier(c.Timing)
	if replayed := s.receipts.findAnswer(c.Key, c.refusalKey()).Answer(c.Fingerprint); replayed != nil {
		return replayed
	}
	if refused := cmp.Or(s.receipts.replayRefusal(c), s.late(c.Deadline, countedFrom(c))); refused != nil {
		return refused
	}
	stopped := s.receipts.repeatRefused(c.Key, c)
	if result := s.checkAndMake(c, stopped); stopped == nil || result.Outcome.mayPassLater() {
		return result
	}
	return stopped
}

// checkAndMake is given the refusal of an attempt that a repeat has stopped, or nil. That one only learns whether the cause still holds.
func (s *Shard) checkAndMake(c *Change, stopped *Result) *Result {
	if redirect := s.names.checkPreviousShards(c.Target); redirect != nil {
		return redirect
	}
	if (c.Verb == Verb_VERB_RENAME || c.Verb == Verb_VERB_DELETE) && s.mustLeaveName(c, c.Target.Name) {
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_ABORTED)
	}
	if !s.entries.afford(s.names.fileOf(c.Target)) {
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_BUSY)
	}
	e, link, redirect := s.locate(c.Target)
	if redirect.GetOutcome() == Outcome_OUTCOME_RETIRED {
		redirect.Writes = s.writesOf(c.Target.Name, c.Target.Pointer, 0)
	}
	if c.Reader != 0 && s.guardsAgainst(c, e, redirect) {
		return ended(Outcome_OUTCOME_UNREAD)
	}
	if redirect != nil {
		return redirect
	}
	if s.changeMustWait(c, e) {
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_ABORTED)
	}
	// Once its sender has been found waiting, any other refusal comes first. Such a request needs no barrier.
	superseded := s.changeSuperseded(c, e)
	if superseded != nil && c.Timing.GetBarrier() == 0 {
		return superseded
	}
	c = s.yielded(c, e).withAnchorOf(e)
	if c.Confined && link.GetGuest() && c.Verb != Verb_VERB_DELETE {
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_OTHER_BUCKET)
	}
	if e == nil && c.Verb == Verb_VERB_DELETE && c.MayBeMissing {
		if stopped != nil {
			return stopped
		}
		s.addTombstone(c.Target.Name, s.arrival(c.BeganAt, c.Age, c.Timing))
		return s.receipts.issue(c, nil)
	}
	refusal := s.check(c, e, link)
	if stopped != nil && !refusal.mayPassLater() {
		return stopped
	}
	if (refusal == Outcome_OUTCOME_DONE || s.mayHaveExpired(e)) && s.restsOnDoubt(c, e) {
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_TIME_UNKNOWN)
	}
	if refusal == Outcome_OUTCOME_CONDITION_FAILED {
		return s.refuseConditions(c, e, link)
	}
	if refusal != Outcome_OUTCOME_DONE {
		refused := s.receipts.issueRefusal(c, refusal)
		if refusal == Outcome_OUTCOME_CHECK_COPIES {
			refused.DemandedCheck = s.leases.get(c.Writer).DemandedCheck
		}
		if refusal == Outcome_OUTCOME_RETAINED {
			return retained(s.describeFor(c, e, link))
		}
		return refused
	}
	if refused := s.checkTrail(c, e, link); refused != nil {
		return refused
	}
	if c.Verb == Verb_VERB_LINK || c.Verb == Verb_VERB_RENAME {
		return s.transactions.begin(c, e, link).despite(superseded)
	}
	if c.deletesOneOfMany(e) {
		if lacking := s.lacksRules(e, c.Target.Rules, c.RulesCheck); lacking != nil {
			s.receipts.issueRefusal(c, lacking.Outcome)
			return lacking
		}
	}
	if e.EditPending() && (c.editsLayout() || s.changeTrashes(c, e, link)) {
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_EDIT_PENDING).about(e)
	}
	if s.exhausted() && s.raisesManyFor(e, c) {
		return s.receipts.issueRefusal(c, Outcome_OUTCOME_BUSY)
	}
	times, timesTo := s.timesFor(c, e)
	if timesTo != 0 {
		refused := s.receipts.issueRefusal(c, Outcome_OUTCOME_TIMES_WANTED)
		refused.TimesFile, refused.TimesTo = e.Id, timesTo
		return refused
	}
	if superseded != nil {
		s.setBarrier(c.Timing, c.Target.Name, e.GetId())
		return superseded
	}

	if e == nil {
		e = s.create(c.Target.Name, s.rules.expiryOf(c, c.Target.Name))
		e.Attributes, e.ExpirySource = c.newAttributes(), c.expirySource()
	} else if c.replacesContent(e) && !s.meetsFullGuestTrash(e, link) {
		s.trash(e, link)
	} else if c.Verb == Verb_VERB_APPEND && c.Attributes != nil && s.summary.Allows(protocol.Safeguards) {
		c = c.CloneVT()
		c.Attributes = nil // Only the append that creates a file gives it any.
	}
	if c.deletesOneOfMany(e) {
		s.prepareLossOfName(e, c.RulesCheck, link)
	}
	s.noteChange(e, c)
	offset := s.alter(e, c, times)
	s.entries.put(e.Id, e)
	done := s.newSuccess()
	info := s.fillInfo(done.Info, e, link).shownTo(c)
	info.Offset = offset
	if sums := e.Attributes.GetSums(); sums != nil && c.Verb == Verb_VERB_SET_ATTRIBUTES { // A repeat must show them too.
		info.Attributes = &entry.Attributes{Sums: sums}
	}
	if c.Verb == Verb_VERB_DELETE {
		s.retire(e, link)
		s.followGovernors(e)
		s.names.forgetServed(c)
	}
	s.receipts.keep(c, info)
	done.Info = info
	if c.editsLayout() {
		return done.about(e)
	}
	return done
}

// describeFor returns what the change's sender may know of a file.
func (s *Shard) describeFor(c *Change, e *entry.Entry, link *entry.Link) *Info {
	return s.describeAs(e, link).shownTo(c)
}

func (i *Info) shownTo(c *Change) *Info {
	if c.Confined {
		return i.Confined()
	}
	return i
}

// editsLayout is true of the changes that alter a file's content and may keep some of it.
func (c *Change) editsLayout() bool {
	return c.Verb == Verb_VERB_APPEND || c.Verb == Verb_VERB_OVERWRITE || c.Verb == Verb_VERB_PUT_PART ||
		c.Verb == Verb_VERB_TRUNCATE && c.Offset > 0
}

// raiseVersion skips to the floor if the file is older than that, as a lost part of the log may have given it the next numbers.
func (s *Shard) raiseVersion(e *entry.Entry) {
	if e.Id <= entry.NewID(s.Shard, s.summary.Floor) {
		e.Version = max(e.Version, s.summary.Floor)
	}
	e.Version++
}

// alter makes the next version of a file, and returns the offset at which an append went.
func (s *Shard) alter(e *entry.Entry, c *Change, times timeindex.Index) (offset int64) {
	s.raiseVersion(e)
	if c.refills(e) {
		s.refill(e, c, times)
		return 0
	}
	e.ForgetNames(s.rulesConfirmedAt())
	if c.FollowsRules {
		e.SettleIfLinked(s.rules.current())
	}
	switch c.Verb {
	case Verb_VERB_APPEND:
		offset = e.Size
		if c.Ingested {
			e.MarkIngested(s.rules.current(), s.summary.ClusterVersion)
		}
		s.keepReadable(e, c)
		s.write(e, offset, c, nil)
	case Verb_VERB_PUT:
		s.layouts.empty(e)
		e.CreatedAt, e.CreatedDoubt, e.Horizon, e.Ingested = s.summary.Now, s.doubt(), 0, false
		e.FormerNames = nil
		e.ReplaceExpiry(c.Target.Name, s.rules.expiryOf(c, c.Target.Name), c.expirySource())
		if c.FollowsRules {
			e.ComeUnder(s.rules.current(), s.summary.ClusterVersion)
		}
		markRewritten(e, 0)
		s.write(e, 0, c, times)
	case Verb_VERB_OVERWRITE:
		if c.Past != nil {
			c, times = s.continuing(c, e, times)
		}
		s.markEdited(e, c)
		if len(c.Chunks) == 0 && c.Offset > e.Size { // No bytes are written, but the gap before them is.
			s.layouts.truncate(e, c.Offset)
		}
		s.write(e, c.Offset, c, times)
	case Verb_VERB_TRUNCATE:
		s.markEdited(e, c)
		if times != nil {
			s.layouts.redate(e, c.Offset, times)
		} else {
			s.layouts.truncate(e, c.Offset-c.gapBeforeCut())
			s.layouts.resize(e, c.Offset)
		}
		s.write(e, c.Offset, c, nil)
	case Verb_VERB_SET_EXPIRY:
		e.SetExpiry(s.rules.expiryOf(c, c.Target.Name), c.expirySource())
		s.coverExpiry(e)
	case Verb_VERB_SET_TIER:
		s.repacks.setTier(e, c.Tier)
		e.TierSetAt = s.summary.Now
		s.rules.planTransition(e)
	case Verb_VERB_SET_ATTRIBUTES:
		if len(c.Fields) > 0 { // It sets only the client's time, and perhaps the type.
			break
		}
		if e.Attributes = e.Attributes.Amended(c.Attributes); c.Tier != e.Tier {
			s.repacks.setTier(e, c.Tier)
		}
		e.TierSetAt = s.summary.Now
		s.rules.planTransition(e)
	case Verb_VERB_SET_TAGS:
		e.Attributes = e.Attributes.WithTags(c.Attributes.GetObjectTags())
	case Verb_VERB_PUT_PART:
		s.putPart(e, c)
	}
	if c.Verb == Verb_VERB_PUT || c.Verb == Verb_VERB_APPEND && c.Attributes != nil {
		s.setAttributes(e, c)
	} else if mtime := entry.FindMtime(c.Fields); mtime != nil {
		e.Attributes = e.Attributes.With(mtime)
		s.setType(e, c)
	}
	if c.Past != nil {
		s.restore(e, c)
	} else if c.Verb != Verb_VERB_DELETE {
		outdateNote(e, c.Verb)
	}
	return offset
}

func (c *Change) wellFormed() bool {
	_, known := Verb_name[int32(c.Verb)]
	named := c.Target.GetPointer() == nil && c.Target.GetName() != ""
	return known && len(c.Key) == KeyBytes && (named || c.Target.GetPointer().GetGeneration() != 0) &&
		c.Offset >= 0 && c.Expiry.GetTtl() >= 0 && chunksWellFormed(c.Chunks) && (c.Past == nil || Verb_VERB_PUT <= c.Verb && c.Verb <= Verb_VERB_TRUNCATE) &&
		(len(c.Chunks) == 0 || c.Verb <= Verb_VERB_OVERWRITE || c.Verb == Verb_VERB_PUT_PART) && c.timesWellFormed() &&
		(c.Verb != Verb_VERB_PUT_PART || entry.IsUpload(c.Target.Name) && c.Offset <= MaxParts)
}

// check says why a change cannot be made, or returns DONE. The entry is nil if there is no such file.
func (s *Shard) check(c *Change, e *entry.Entry, link *entry.Link) Outcome {
	now := s.summary.Now
	startsAnew := c.Verb == Verb_VERB_PUT || c.Verb == Verb_VERB_APPEND && e == nil
	start := c.Offset
	if c.Verb == Verb_VERB_APPEND || c.Verb == Verb_VERB_PUT_PART {
		start = e.GetSize()
	}
	switch {
	case s.rules.haveReached(c.RulesBelow):
		return Outcome_OUTCOME_STALE_SETTINGS
	case e == nil && !startsAnew:
		return Outcome_OUTCOME_NOT_FOUND
	case e == nil && c.Target.Roster < s.summary.LeastRoster:
		return Outcome_OUTCOME_STALE_ROSTER
	case startsAnew && c.Target.Rules > s.rules.current().GetRevision():
		return Outcome_OUTCOME_STALE_RULES // They may be those of a deleted bucket of the same name.
	case c.Target.Rules > s.rules.current().GetRevision() && s.summary.Allows(protocol.Safeguards):
		return Outcome_OUTCOME_STALE_RULES // The changes that the shard lacks concern the file as it is now.
	case c.intrudesOn(s.rules.current().Audit):
		return Outcome_OUTCOME_IN_TRAIL
	case c.Conditions != nil && !c.Conditions.Met(s.describeFor(c, e, link)), !c.Conditions.labelsMet(e):
		return Outcome_OUTCOME_CONDITION_FAILED
	case c.Conditions.GetOnlyName() && len(e.GetLinks()) > 1:
		return Outcome_OUTCOME_CONDITION_FAILED
	case c.Verb != Verb_VERB_LINK && c.Verb != Verb_VERB_RENAME && s.breaksRetention(c, e, link): // Their decisions ask.
		return Outcome_OUTCOME_RETAINED
	case c.Destination != "" && !c.MayLeaveTrash && s.leavesTrash(e, link, c.Destination):
		return Outcome_OUTCOME_LEAVES_TRASH
	case c.Decoded && e.GetAttributes().IsEncoded():
		return Outcome_OUTCOME_ENCODED_FILE
	case startsAnew && c.Expiry.Deadline(now, now) <= now,
		c.Verb == Verb_VERB_SET_EXPIRY && c.Expiry.Deadline(e.CreatedAt, e.ModifiedAt) <= now:
		return Outcome_OUTCOME_EXPIRY_IN_PAST
	case start > entry.MaxSize-totalLength(c.Chunks):
		return Outcome_OUTCOME_TOO_LARGE
	case !c.Imports && !c.writesTrail() && s.changeExceedsQuota(c, e, link):
		return Outcome_OUTCOME_QUOTA_EXCEEDED
	case !s.leases.admits(c.Writer, c.Chunks):
		return Outcome_OUTCOME_FENCED
	case s.leases.suspends(c.Writer, c.Chunks):
		return Outcome_OUTCOME_NO_LEASE
	case s.leases.awaitsCheck(c):
		return Outcome_OUTCOME_CHECK_COPIES
	case c.Past != nil:
		return s.checkRestore(c, e)
	}
	return Outcome_OUTCOME_DONE
}

func (s *Shard) create(name string, expiry *entry.Expiry) *entry.Entry {
	id := s.newID()
	s.names.bind(name, &Pointer{File: id, Generation: id})
	s.summary.Files++
	e := &entry.Entry{
		Id: id, CreatedAt: s.summary.Now, ModifiedAt: s.summary.Now, CreatedDoubt: s.doubt(), ModifiedDoubt: s.doubt(), Expiry: expiry,
		Links:    []*entry.Link{{Name: name, Generation: id, Origin: id}},
		Progress: &entry.Progress{Round: 1, Marks: 1}, Retention: s.rules.current().RetentionOf(name),
	}
	if s.behindRules(e) {
		e.FollowedChange = s.summary.RuleChanges
	}
	s.rules.planTransition(e)
	return e
}

// write records a change of content, and lays its chunks over what was there. Without times, its bytes are first written now.
func (s *Shard) write(e *entry.Entry, offset int64, c *Change, times timeindex.Index) {
	s.renewRetention(e, len(c.Chunks))
	e.ContentVersion, e.ModifiedAt, e.ModifiedDoubt = e.Version, s.summary.Now, s.doubt()
	if c.Verb != Verb_VERB_PUT_PART { // An upload's attributes describe the file that it will become.
		e.Attributes = e.Attributes.AfterChange()
	}
	if offset == 0 && s.summary.Allows(protocol.Safeguards) {
		e.Attributes = e.Attributes.AfterNewBeginning(c.Beginning)
	}
	s.layouts.prepareToGrow(e, len(c.Chunks))
	s.coverExpiry(e)
	if len(c.Chunks) > 0 {
		end := offset + totalLength(c.Chunks)
		if times == nil && e.ModifiedDoubt > 0 {
			times = s.doubtedTimes(end - offset)
		}
		if offset >= e.Size && times == nil {
			s.layouts.layBehind(e, offset, c)
			s.layouts.resize(e, end)
		} else {
			laid := s.layouts.lay(e, offset, c.Writer, c.Chunks, s.summary.Now)
			entry.Date(laid, times.Cursor(), offset)
			s.layouts.resize(e, max(e.Size, end))
			s.layouts.replace(e, offset, end, laid)
		}
		s.summary.WrittenBytes += end - offset
	}
	s.repacks.want(e)
}

// newAttributes returns the attributes of a file that a change creates or replaces.
func (c *Change) newAttributes() *entry.Attributes {
	if c.Attributes == nil && len(c.Fields)+len(c.Md5) > 0 {
		return &entry.Attributes{Fields: c.Fields, Md5: slices.Clone(c.Md5)}
	}
	return c.Attributes
}

// setAttributes replaces a file's attributes. If the change has whole attributes and not just fields, it sets the tier too.
func (s *Shard) setAttributes(e *entry.Entry, c *Change) {
	if e.Attributes = c.newAttributes(); c.Attributes != nil && c.Tier != e.Tier {
		s.repacks.setTier(e, c.Tier)
		s.rules.planTransition(e)
	}
}

func (s *Shard) setType(e *entry.Entry, c *Change) {
	if c.Verb == Verb_VERB_SET_ATTRIBUTES && s.summary.Allows(protocol.Safeguards) {
		e.Attributes = e.Attributes.WithType(c.Fields)
	}
}

func markRewritten(e *entry.Entry, from int64) {
	e.RewriteVersion, e.SizedEtag, e.BeforeAppends = e.Version, false, nil
	markDirty(e, from)
}

// markEdited is for an overwrite or a truncation. One that changes no byte that is there, and leaves no gap, keeps the rewrite version, so that followers go on.
func (s *Shard) markEdited(e *entry.Entry, c *Change) {
	before := e.RewriteVersion
	markRewritten(e, min(c.Offset, e.Size))
	onlyAdds := c.Verb == Verb_VERB_OVERWRITE && (c.Offset == e.Size || len(c.Chunks) == 0 && c.Offset < e.Size)
	idleCut := c.Verb == Verb_VERB_TRUNCATE && c.Offset == e.Size && c.Times == nil
	if (onlyAdds || idleCut) && c.Past == nil && s.summary.Allows(protocol.Safeguards) {
		e.RewriteVersion = before
	}
}
