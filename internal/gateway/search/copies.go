package search

import (
	"slices"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A rotation may put a log's lines into a new file or over an old one, and then delete or empty the log. Such a copy is whole before the log loses them.
// So whenever a file is gone or rewritten before it was searched, the walk lists again:
//
//   - at once behind that file, as a copy mostly has a later name. Cursors need know nothing of that;
//   - at the end from where this answer began, for the files that it has not met, or not as they were last rewritten. That finds a copy under any name.

const (
	// mostSeen bounds the files that one answer remembers. It looks again only as far as it does.
	mostSeen = 1 << 19
	// After mostLooks in each of which logs were emptied again, a search says that it may be incomplete. It follows other losses as often, and then ends.
	mostLooks = 8
	// mostExtraLooks follow lines from one overwritten file to the next. Ordinary puts look the same, so these never make a search incomplete.
	mostExtraLooks = 4
)

// seen is what one answer has met.
type seen struct {
	// marks has all files with a key in (after, upTo]. A search for the newest lines also marks their versions.
	marks       []uint64
	after, upTo string
	overflows   bool
	// rewrites has the rewrite versions in which files were met, unless that was their first. See also restless.
	rewrites []uint64
	// lastKey is the greatest that a stop has had.
	lastKey string
	// doubted asks for another look. With grown, that also returns the files that have changed, as one may have been an unfinished copy.
	doubted, grown bool
	// extraLooks counts those of the looks that only wantsExtra has asked for.
	looks, extraLooks int
	wantsExtra        bool
}

// restless stands for all rewrite versions of a file that was replaced yet again before its second search. It gets no third.
const restless = 0

func (s stop) versionMark() uint64 { return mix(mix(s.file, s.rewriteVersion), uint64(s.size)) }

func (s *seen) add(p page) {
	s.doubted = s.doubted || p.lostLines || p.rewritten && p.after != s.after
	if s.overflows = len(s.marks) > mostSeen; !s.overflows {
		s.marks, s.upTo = append(s.marks, p.met...), p.last
	}
}

// note is for a stop whose turn has come, and what has been opened for it.
func (s *seen) note(r *search, at stop, opened *source) {
	if s.lastKey = max(s.lastKey, at.behind.key); at.behind.key > s.upTo && at.hasOwnName() {
		return
	}
	if s.marks = append(s.marks, at.file); opened != nil && opened.Info.File != at.file {
		s.marks = append(s.marks, opened.Info.File)
	}
	if r.Newest {
		s.marks = append(s.marks, at.versionMark())
	}
	file, version := at.file, at.rewriteVersion
	if opened != nil {
		file, version = opened.Info.File, opened.Info.RewriteVersion
	}
	if isRewrite(version) {
		s.rewrites = append(s.rewrites, mix(file, version))
	}
}

// doubt is for a stop that has lost its lines.
func (s *seen) doubt(at stop, opened *source) {
	if at.overwritten {
		s.rewrites = append(s.rewrites, mix(at.file, restless))
	}
	if at.overwritten || at.mayBeChurn(opened) {
		s.wantsExtra = s.wantsExtra || s.extraLooks < mostLooks
	} else {
		s.doubted = true
	}
}

// mayBeChurn is for a stop that has lost its lines. It is true if the file was written during the search, and has been replaced or deleted again.
// Beside a file that is replaced all the time, each look has such a loss.
func (s stop) mayBeChurn(opened *source) bool {
	return s.late && (opened == nil || opened.Info.File != s.file || !seemsEmptied(opened.Info))
}

// isOverwritten takes a file that has been met. It needs the rewrites to be sorted.
func (s *seen) isOverwritten(at stop) bool {
	_, same := slices.BinarySearch(s.rewrites, mix(at.file, at.rewriteVersion))
	_, givenUp := slices.BinarySearch(s.rewrites, mix(at.file, restless))
	return isRewrite(at.rewriteVersion) && !same && !givenUp
}

// lookAgain returns the files that the walk has not met, as the strays of its last page.
func (s *seen) lookAgain(r *search, end trail) (page, error) {
	again, grown := page{last: max(s.lastKey, s.after), trail: end}, s.grown
	if !s.doubted {
		s.extraLooks++
	}
	if s.doubted, s.grown, s.wantsExtra, s.looks = false, false, false, s.looks+1; s.looks-s.extraLooks > mostLooks || s.overflows && grown {
		again.trail.lost = true
		return again, nil
	}
	slices.Sort(s.marks)
	slices.Sort(s.rewrites)
	end.met = nil // It takes a copy for met that was made behind the walk, and then renamed.
	var strays []uint64
	known := map[uint64]*files.ChangedFile{}
	for p := (page{last: s.after, more: true, trail: end}); p.more && p.last < s.upTo && !again.trail.lost; {
		var err error
		if p, err = r.pageAfter(p); err != nil {
			return again, err
		}
		for _, at := range p.stops {
			if at.file != 0 && known[at.file] == nil && at.behind.key <= s.upTo && (!s.has(at.file) || s.isOverwritten(at) || grown && !s.has(at.versionMark())) {
				strays, known[at.file], again.last = append(strays, at.file), at.described(), max(again.last, at.behind.key)
				s.wantsExtra = s.wantsExtra || isRewrite(at.rewriteVersion) // Its lines may have gone to a file that was listed just before.
			}
		}
		s.wantsExtra = s.wantsExtra || p.lostLines
		again.trail.feed, again.trail.lost = p.trail.feed, p.trail.lost || len(strays) > mostMoved
	}
	again.addStrays(strays, known)
	s.wantsExtra = s.wantsExtra && s.extraLooks < mostExtraLooks
	for i, at := range again.stops {
		again.stops[i].late = true
		again.stops[i].repeats, again.stops[i].overwritten = s.has(at.file), s.has(at.file) && !grown
	}
	return again, nil
}

// has needs the marks to be sorted.
func (s *seen) has(mark uint64) bool {
	_, found := slices.BinarySearch(s.marks, mark)
	return found
}

// isRewrite is false for a file that has only grown since its first version.
func isRewrite(rewriteVersion uint64) bool { return rewriteVersion > 1 }

func wasRewritten(l files.Listed) bool { return isRewrite(l.Info.RewriteVersion) }

// seemsEmptied tells a log that was emptied, and has perhaps grown since, from a file that a put has replaced.
func seemsEmptied(info *catalog.Info) bool {
	return isRewrite(info.RewriteVersion) && (info.Size == 0 || info.ContentVersion > info.RewriteVersion)
}

// firstLost takes the first key so far, or "", a file of the feed, and what that has said of it before, or nil.
func (p *page) firstLost(first string, f files.ChangedFile, earlier *files.ChangedFile) string {
	if !f.Gone && !wasRewritten(f.Listed) {
		return first
	}
	keys := append(slices.Clone(f.FormerKeys), f.Key)
	if earlier != nil {
		keys = append(keys, earlier.FormerKeys...)
	}
	for _, key := range keys {
		if key > p.after && (first == "" || key < first) {
			first = key
		}
	}
	return first
}

// listWithCopies lists a page. Shards are asked at different moments, so a listing can have a log as it was emptied, and lack its copy.
// A second listing has that. It keeps the first one's rewrite versions, so that the opening of a file shows any later loss.
func (r *search) listWithCopies(after string, since int64) (listed []files.Listed, more, rewritten bool, err error) {
	listing := files.Listing{Bucket: r.Bucket, Prefix: r.Prefix, After: after, Limit: pageNames}
	first, firstMore, err := r.files.Browse(r.ctx, listing)
	if !slices.ContainsFunc(first, func(l files.Listed) bool { return wasRewritten(l) && l.Info.ModifiedAt+l.Info.ModifiedDoubt >= since }) {
		return first, firstMore, false, err
	}
	versions := map[uint64]uint64{}
	for _, l := range first {
		versions[l.Info.File] = l.Info.RewriteVersion
	}
	listed, more, err = r.files.Browse(r.ctx, listing)
	for i, l := range listed {
		if version, known := versions[l.Info.File]; known && version != l.Info.RewriteVersion {
			listed[i].Info = l.Info.CloneVT()
			listed[i].Info.RewriteVersion = version
		}
	}
	return listed, more, true, err
}
