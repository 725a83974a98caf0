package migrate

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/restore"
)

// followTries is how often a run looks for one file. It may take more rounds, as each file of a rotation displaces the copy of the next.
const followTries = 5

var (
	errElusive   = errors.New("it keeps being renamed: stop its writers, and run this again")
	errNewBucket = errors.New("its bucket was made during this run: run this again")
)

// account goes by the source's file ids, as a listing misses a file that is renamed between its pages.
type account struct {
	// owed are the files that are yet to be copied or reported.
	owed map[uint64]bool
	// reported has the hashes of the names that have an outcome.
	reported map[uint64]reportedName
}

type reportedName struct {
	file    uint64
	written bool
}

// idOf is zero for a file that could not be described.
func idOf(text string) uint64 {
	id, _ := strconv.ParseUint(text, 10, 64)
	return id
}

// settle notes the outcome of one of a file's names.
func (a *account) settle(id uint64, outcome restore.Outcome) {
	written := outcome.Result == restore.Restored || a.hasWritten(outcome.Name)
	a.vacate(outcome.Name)
	a.reported[xxhash.Sum64String(outcome.Name)] = reportedName{id, written}
	delete(a.owed, id)
}

// unsettle is for a try that does not count. It may have replaced another file's copy all the same, and the next may be under other names.
func (a *account) unsettle(outcome restore.Outcome) {
	if outcome.Result == restore.Restored || a.hasReported(outcome.Name) {
		a.settle(0, outcome)
	}
}

// vacate is for a name that no longer has the file which was copied under it. That may live on under another.
func (a *account) vacate(name string) {
	key := xxhash.Sum64String(name)
	if id := a.reported[key].file; id != 0 {
		a.owed[id] = true
	}
	delete(a.reported, key)
}

func (a *account) hasReported(name string) bool {
	_, has := a.reported[xxhash.Sum64String(name)]
	return has
}

func (a *account) hasWritten(name string) bool { return a.reported[xxhash.Sum64String(name)].written }

// openAccount owes the files that the source has now. Those that are made later are left to the next run, so writers cannot keep this one from ending.
func (s *Source) openAccount(ctx context.Context) (*account, error) {
	a := &account{owed: map[uint64]bool{}, reported: map[uint64]reportedName{}}
	for after, more := "", s.exports(); more; more = after != "" {
		page, err := s.client.Census(ctx, after)
		if err != nil {
			return nil, fromSource(err)
		}
		for _, file := range page.Files {
			a.owed[file.FileID] = true
		}
		after = page.Next
	}
	return a, nil
}

// followRenames copies the files that are still owed, each under all the names that it has now.
func (c *copier) followRenames(ctx context.Context) error {
	for _, file := range c.partial { // Their other names were made or removed behind the listing.
		c.postponed = append(c.postponed, file.listed...)
	}
	tries := map[uint64]int{}
	for {
		if err := c.owePostponed(ctx); err != nil {
			return err
		}
		located, err := c.locateOwed(ctx)
		if err != nil {
			return fromSource(err)
		}
		for id, names := range located {
			if tries[id]++; tries[id] > followTries {
				c.conclude(&attempt{original: &original{listed: names}, flaw: errElusive})
				delete(located, id)
			}
		}
		if len(located) == 0 {
			return nil
		}
		if err := c.copyLocated(ctx, located); err != nil {
			return err
		}
	}
}

func (c *copier) owePostponed(ctx context.Context) error {
	found, err := c.from.describe(ctx, c.postponed)
	c.postponed = nil
	for _, file := range joinByID(found) {
		if file.err != nil {
			c.conclude(&attempt{original: file, flaw: file.err})
		} else {
			c.account.owed[idOf(file.id)] = true
		}
	}
	return fromSource(err)
}

// locateOwed returns the names of the owed files that still exist.
func (c *copier) locateOwed(ctx context.Context) (map[uint64][]string, error) {
	owed := c.account.owed
	switch {
	case c.from.exports():
		return c.from.locate(ctx, slices.Sorted(maps.Keys(owed)))
	case len(owed) > 0:
		return c.from.search(ctx, func(id uint64) bool { return owed[id] })
	}
	return nil, nil
}

func (c *copier) copyLocated(ctx context.Context, located map[uint64][]string) error {
	clear(c.account.owed)
	inNewBucket := func(name string) bool { return !slices.Contains(c.from.buckets, entry.BucketOf(name)) }
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(located)), pageNames) {
		var names []string
		for _, id := range ids {
			if known := slices.DeleteFunc(slices.Clone(located[id]), inNewBucket); len(known) > 0 {
				names, c.account.owed[id] = append(names, known...), true
			} else {
				c.conclude(&attempt{original: &original{listed: located[id]}, flaw: errNewBucket})
			}
		}
		slices.Sort(names)
		files, err := c.filesOf(ctx, slices.Compact(names))
		if err != nil {
			return err
		}
		if err := c.copyFiles(ctx, files); err != nil {
			return err
		}
	}
	return nil
}

// locate asks for files by their ids.
func (s *Source) locate(ctx context.Context, ids []uint64) (map[uint64][]string, error) {
	located := map[uint64][]string{}
	for some := range slices.Chunk(ids, client.MaxExported) {
		wanted := make([]client.Wanted, len(some))
		for i, id := range some {
			wanted[i].FileID, wanted[i].SkipBytes = id, true
		}
		err := s.client.ExportAll(ctx, wanted, func(file *client.Exported, _ io.Reader) error {
			if file.Refusal != nil && !errors.Is(file.Refusal, client.ErrNotFound) {
				return file.Refusal
			} else if names := file.AllNames(); len(names) > 0 {
				located[file.FileID] = names
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return located, nil
}

// search is locate for a release without exports, where it takes a look at every name.
func (s *Source) search(ctx context.Context, isWanted func(id uint64) bool) (map[uint64][]string, error) {
	located := map[uint64][]string{}
	for names, err := range s.pages(ctx) {
		if err != nil {
			return nil, err
		}
		ids := make([]string, len(names))
		err = each(ctx, len(names), func(ctx context.Context, i int) (err error) {
			ids[i], err = s.idAt(ctx, names[i])
			return err
		})
		if err != nil {
			return nil, err
		}
		for i, name := range names {
			if id := idOf(ids[i]); id != 0 && isWanted(id) {
				located[id] = append(located[id], name)
			}
		}
	}
	return located, nil
}
