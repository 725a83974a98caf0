package files

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// Names are spread over the shards by a hash, so a page of a listing is a merge of
// all of them. Each shard is first asked for about its share of the page. Only those that
// may have more before the page's end are asked again, and only up to that end.
//
// A large folder has names in every shard, so a page of such folders is every shard's share.
// Only the first round therefore looks up files to confirm groups. Later rounds merely name
// them, and each group that stays unconfirmed is then confirmed by one shard.

// pageMerge gathers the first so many candidates behind a place.
type pageMerge struct {
	wanted int

	mu    sync.Mutex
	byEnd map[string]*candidate
	// through is where the page ends at the latest. It is "" until there are enough candidates.
	through string
	// passed is about how many dead names the shards have stepped over.
	passed int
}

// shardCursor is how far a shard has been listed.
type shardCursor struct {
	shard     uint32
	reached   string
	exhausted bool
}

// mergeShards returns the next candidates in order. They are fewer than wanted only if there are no more,
// or if it has passed so many dead names. Then they are all up to the name or group that it returns too.
func (ls *lister) mergeShards(ctx context.Context, query *catalog.List, after string, wanted, passable int) (_ []*candidate, cut string, _ error) {
	m := &pageMerge{wanted: wanted, byEnd: map[string]*candidate{}}
	behind := make([]shardCursor, ls.meta.Shards())
	// The first shard to report a group is asked to confirm it, so listings take turns in where they begin.
	first := int(ls.rt.Random() % uint64(len(behind)))
	for i := range behind {
		behind[i] = shardCursor{shard: uint32((first+i)%len(behind) + 1), reached: after}
	}
	var page []*candidate
	for round, limit := 0, likelyShare(wanted, len(behind)); len(behind) > 0; round, limit = round+1, min(3*limit, catalog.MaxListPage) {
		if err := ls.eachUntilError(len(behind), func(i int) error {
			c := &behind[i]
			next := &catalog.List{
				Prefix: query.Prefix, Delimiter: query.Delimiter, ConfirmGroups: round == 0,
				After: []byte(c.reached), Through: m.bound(), Limit: int32(limit),
			}
			answer, err := ls.meta.Ask(ctx, c.shard, next.Query())
			if err == nil {
				c.reached, c.exhausted = string(answer.LastName), !answer.More
				m.add(c.shard, next, answer)
			}
			return err
		}); err != nil {
			return nil, "", err
		}
		page = m.trim()
		behind = slices.DeleteFunc(behind, func(c shardCursor) bool { return c.exhausted || m.through != "" && c.reached >= m.through })
		if len(behind) == 0 || m.passed < passable {
			continue
		}
		// A listing that goes on from within a group would leave out the rest of that.
		reached := slices.MinFunc(behind, func(a, b shardCursor) int { return cmp.Compare(a.reached, b.reached) }).reached
		if reached > after && query.Past(reached) == reached {
			return slices.DeleteFunc(page, func(c *candidate) bool { return c.end > reached }), cmp.Or(query.Group(reached), reached), nil
		}
	}
	return page, "", nil
}

// likelyShare is two standard deviations more than a shard's mean share of a page, and one name
// to show where the share ends. Few shards have more, and a query costs as much as a dozen names.
func likelyShare(wanted, shards int) int {
	mean := float64(wanted) / float64(shards)
	return min(int(math.Ceil(mean+2*math.Sqrt(mean)))+1, wanted)
}

func (m *pageMerge) bound() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return []byte(m.through)
}

func (m *pageMerge) add(shard uint32, query *catalog.List, answer *catalog.Answer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if found := len(answer.Listed) + len(answer.Groups) + len(answer.LiveGroups); answer.More && found < int(query.Limit) {
		m.passed += query.Visits() - found
	}
	for _, l := range answer.Listed {
		m.byEnd[l.Name] = &candidate{name: l.Name, end: l.Name, live: l.Info != nil, info: l.Info}
	}
	for _, group := range answer.Groups {
		m.addGroup(shard, group)
	}
	for _, group := range answer.LiveGroups {
		m.addGroup(shard, group).live = true
	}
	if len(m.byEnd) > 2*m.wanted {
		m.trim()
	}
}

func (m *pageMerge) addGroup(shard uint32, group string) *candidate {
	end := catalog.PastGroup(group)
	c := m.byEnd[end]
	if c == nil {
		c = &candidate{name: end[:len(group)], end: end}
		m.byEnd[end] = c
	}
	c.shards = append(c.shards, shard)
	return c
}

// trim forgets the candidates that can no longer be on the page, and returns the others in order.
func (m *pageMerge) trim() []*candidate {
	page := slices.SortedFunc(maps.Values(m.byEnd), func(a, b *candidate) int { return cmp.Compare(a.end, b.end) })
	if len(page) < m.wanted {
		return page
	}
	for _, c := range page[m.wanted:] {
		delete(m.byEnd, c.end)
	}
	m.through = page[m.wanted-1].end
	return page[:m.wanted]
}
