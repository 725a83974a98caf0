package migrate

import (
	"context"
	"io"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/restore"
)

// attempt is one try at one file.
type attempt struct {
	*original
	file restore.File
	// written has the CopyOf of what this run has put for it. That may always be replaced.
	written  []string
	outcomes []restore.Outcome
	// flaw is what the verification has found.
	flaw error
	// obstacle says why a file that could have been replaced was left.
	obstacle error
}

func isPlaced(o restore.Outcome) bool {
	return o.Result == restore.Restored || o.Result == restore.Present
}

// end gives all names one outcome.
func (a *attempt) end(result restore.Result, err error) {
	a.outcomes = nil
	for _, name := range a.listed {
		a.outcomes = append(a.outcomes, restore.Outcome{Name: name, Result: result, Err: err})
	}
}

// copyFiles copies, verifies and reports some files.
func (c *copier) copyFiles(ctx context.Context, files []*original) error {
	var attempts []*attempt
	for _, file := range files {
		attempts = append(attempts, &attempt{original: file})
	}
	for try := 1; len(attempts) > 0; try++ {
		if err := c.buckets.Reconsider(ctx, c.from.client, c.from.readings); err != nil { // It may have closed a prefix before it got these versions.
			return fromSource(err)
		}
		if err := each(ctx, len(attempts), func(ctx context.Context, i int) error { return c.confirmPublicNames(ctx, attempts[i].original) }); err != nil {
			return fromSource(err)
		}
		if err := each(ctx, len(attempts), func(ctx context.Context, i int) error { return c.from.findHoles(ctx, attempts[i].original) }); err != nil {
			return fromSource(err)
		}
		if err := c.put(ctx, attempts, try); err != nil {
			return err
		}
		if err := each(ctx, len(attempts), func(ctx context.Context, i int) error { return c.verify(ctx, attempts[i]) }); err != nil {
			return err
		}
		var again []*attempt
		for _, a := range attempts {
			if a.flaw != nil && try < copying.Attempts {
				again = append(again, a)
				for _, outcome := range a.outcomes {
					c.account.unsettle(outcome)
				}
			} else {
				c.conclude(a)
			}
		}
		var err error
		if attempts, err = c.describeAnew(ctx, again); err != nil {
			return err
		}
	}
	return nil
}

// describeAnew leaves out the files that have gone.
func (c *copier) describeAnew(ctx context.Context, attempts []*attempt) (next []*attempt, _ error) {
	for _, a := range attempts {
		files, err := c.filesOf(ctx, a.listed) // The names may lead to different files by now.
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			next = append(next, &attempt{original: file, written: slices.Clip(a.written)})
		}
	}
	return next, nil
}

func (c *copier) conclude(a *attempt) {
	if a.flaw != nil {
		a.end(restore.Failed, a.flaw)
	}
	for _, outcome := range a.outcomes {
		if outcome.Result == restore.Present && slices.Contains(a.written, a.file.CopyOf) { // An earlier try has put it there.
			outcome.Result = restore.Restored
		}
		c.report.Outcome(outcome)
		c.buckets.Note(outcome)
		c.account.settle(idOf(a.id), outcome)
		c.sourceHasFiles, c.incomplete = true, c.incomplete || !isPlaced(outcome) && outcome.Result != restore.Expired
	}
	if !slices.ContainsFunc(a.outcomes, isPlaced) {
		return
	}
	if a.ownExpiry {
		c.report.Omission(Anchors, a.listed[0])
	}
	if !c.from.exports() {
		for _, name := range a.GuestNames {
			c.report.Omission(GuestRules, name)
		}
	}
}

// settleNames makes the listed names the description's.
func (o *original) settleNames() {
	guests := o.GuestNames
	o.Names, o.GuestNames = nil, nil
	for _, name := range o.listed {
		if entry.BucketOf(name) != o.owner || slices.Contains(guests, name) {
			o.GuestNames = append(o.GuestNames, name)
		} else {
			o.Names = append(o.Names, name)
		}
	}
	// The oldest guest's bucket may be charged for the file.
	slices.SortStableFunc(o.GuestNames, func(a, b string) int { return slices.Index(guests, a) - slices.Index(guests, b) })
}

func (c *copier) put(ctx context.Context, attempts []*attempt, try int) error {
	byName := map[string]*attempt{}
	var files []restore.File
	for _, a := range attempts {
		if a.err != nil {
			a.end(restore.Failed, a.err)
			continue
		}
		for _, name := range a.listed {
			byName[name] = a
		}
		a.settleNames()
		a.file = restore.File{Description: a.Description, Size: a.size, Holes: a.holes, Times: a.times, CopyOf: c.from.noteOn(a.original), RuleIsGuessed: !c.from.exports()}
		if a.file.RuleSlides = c.from.version < protocol.SlidingRules; c.mends {
			a.file.Description = copying.Mended(a.Description, c.from.rules)
		}
		a.file.Open = func(ctx context.Context) io.Reader {
			content, err := c.from.open(ctx, a.original)
			if err != nil {
				return failing{fromSource(err)}
			}
			return content // The end of ctx closes it.
		}
		a.file.HasTwinAt = func(ctx context.Context, names []string) (bool, error) {
			return c.from.hasTwinAt(ctx, a.original, names)
		}
		files = append(files, a.file)
	}
	target := restore.IntoClusterBy(c.to, restore.Policy{
		Spare: func(file *restore.File, found *client.Exported) restore.Result {
			a := byName[file.AllNames()[0]]
			if spared := c.spare(ctx, a, found); spared != "" {
				return spared
			} else if err := c.checkDisplaced(ctx, a.original, found); err != nil {
				a.obstacle = err
				return restore.Taken
			}
			return ""
		},
		Refuse: c.buckets.Refuse, Exposes: c.buckets.Exposes, CallerReadsBack: true, TrustNotes: c.Quick && try == 1,
	})
	return restore.Run(ctx, target, func(yield func(restore.File, error) bool) {
		for _, file := range files {
			if !yield(file, nil) {
				return
			}
		}
	}, func(outcome restore.Outcome) {
		a := byName[outcome.Name]
		if outcome.Result == restore.Taken && a.obstacle != nil {
			outcome.Result, outcome.Err = restore.Failed, a.obstacle
		}
		a.outcomes = append(a.outcomes, outcome)
	})
}

type failing struct{ err error }

func (f failing) Read([]byte) (int, error) { return 0, f.err }
