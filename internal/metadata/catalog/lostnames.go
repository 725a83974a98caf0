package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// If a recovery takes only some shards back, a file may list a link to which the name's shard has no binding.
// Such a lost link gets a stand-in, which is an ordinary link under another name (gateway/files/lostfound.go).
// No request can reach the lost one, so it ends when its stand-in does. Or the file could never be deleted.

// remoteLinks returns a page of the links whose bindings should be in other shards, but for those that have a stand-in.
func (v *View) remoteLinks(q *Page) *Answer {
	a, visited, bytes := &Answer{}, 0, 0
	v.scanEntries(q.GetAfter()+1, func(e *entry.Entry) bool {
		if a.More = visited >= MaxPage || bytes >= maxLayoutBytes || visited > 0 && v.rules.followedEnough(); a.More {
			return false
		}
		a.LastId, visited, bytes = e.Id, visited+len(e.Links), bytes+e.SizeVT()
		for _, link := range e.Links {
			if entry.ShardOfName(link.Name, v.Shards) != v.Shard && e.Trashed == nil && !v.hasExpired(e) && !hasStandIn(e, link) {
				a.RemoteLinks = append(a.RemoteLinks, &Target{Name: link.Name, Pointer: &Pointer{File: e.Id, Generation: link.Generation}})
			}
		}
		return true
	})
	return a
}

func hasStandIn(e *entry.Entry, link *entry.Link) bool {
	return slices.ContainsFunc(e.Links, func(l *entry.Link) bool { return l.StandsFor == link.Generation })
}

// linksEndingWith returns a link, and those that it stands for. A stand-in may itself have been lost.
func linksEndingWith(e *entry.Entry, link *entry.Link) (links []*entry.Link) {
	for ; link != nil; link = e.Link(link.StandsFor) {
		links = append(links, link)
	}
	return links
}

// linksWithout returns the links that a file keeps if it loses one.
func linksWithout(e *entry.Entry, link *entry.Link) []*entry.Link {
	ending := linksEndingWith(e, link)
	return slices.DeleteFunc(slices.Clone(e.Links), func(l *entry.Link) bool { return slices.Contains(ending, l) })
}
