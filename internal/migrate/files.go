package migrate

import (
	"context"
	"io"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

// copyTries allows for a file that changes while it is copied.
const copyTries = 3

// attempt is one try at one file.
type attempt struct {
	*original
	// mayReplace is set if the operator allows it, or if what is there comes from an earlier attempt.
	mayReplace bool
	outcomes   []restore.Outcome
	// flaw is what the verification has found.
	flaw error
}

func (a *attempt) has(result restore.Result) bool {
	return slices.ContainsFunc(a.outcomes, func(o restore.Outcome) bool { return o.Result == result })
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
		attempts = append(attempts, &attempt{original: file, mayReplace: c.Overwrite})
	}
	for try := 1; len(attempts) > 0; try++ {
		if err := c.put(ctx, attempts); err != nil {
			return err
		}
		if err := each(ctx, len(attempts), func(ctx context.Context, i int) error { return c.verify(ctx, attempts[i]) }); err != nil {
			return err
		}
		var again []*attempt
		for _, a := range attempts {
			if a.flaw != nil && try < copyTries {
				again = append(again, a)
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
		found, err := c.from.describe(ctx, a.listed)
		if err != nil {
			return nil, fromSource(err)
		}
		// The names may lead to different files by now.
		byID := map[string]*attempt{}
		for _, file := range found {
			if file == nil {
				continue
			} else if same := byID[file.id]; same != nil && file.err == nil {
				same.listed = append(same.listed, file.listed...)
				continue
			}
			byID[file.id] = &attempt{original: file, mayReplace: a.mayReplace}
			next = append(next, byID[file.id])
		}
	}
	return next, nil
}

func (c *copier) conclude(a *attempt) {
	if a.flaw != nil {
		a.end(restore.Failed, a.flaw)
	}
	for _, outcome := range a.outcomes {
		c.report.Outcome(outcome)
	}
	if !a.has(restore.Restored) && !a.has(restore.Present) {
		return
	}
	if a.ownExpiry {
		c.report.Omission(Anchors, a.listed[0])
	}
	if !c.from.exports() && len(a.GuestNames) > 0 {
		c.report.Omission(OwnerBucket, strings.Join(a.listed, " = "))
	}
}

// settleNames makes the listed names the description's. If it does not say which bucket owns the file, the first name does.
func (o *original) settleNames() {
	guests := o.GuestNames
	owner, _, _ := strings.Cut(o.listed[0], "/")
	known := len(o.AllNames()) > 0
	o.Names, o.GuestNames = nil, nil
	for _, name := range o.listed {
		if known && slices.Contains(guests, name) || !known && !strings.HasPrefix(name, owner+"/") {
			o.GuestNames = append(o.GuestNames, name)
		} else {
			o.Names = append(o.Names, name)
		}
	}
}

func (c *copier) put(ctx context.Context, attempts []*attempt) error {
	if err := c.spareNewerFiles(ctx, attempts); err != nil {
		return err
	}
	byName, files := map[string]*attempt{}, map[restore.Existing][]restore.File{}
	for _, a := range attempts {
		if a.err != nil {
			a.end(restore.Failed, a.err)
		}
		if a.outcomes != nil {
			continue
		}
		for _, name := range a.listed {
			byName[name] = a
		}
		a.settleNames()
		existing := existingIf(a.mayReplace)
		files[existing] = append(files[existing], restore.File{Description: a.Description, Size: a.size, Times: a.times, Open: func(ctx context.Context) io.Reader {
			content, err := c.from.open(ctx, a.original)
			if err != nil {
				return failing{fromSource(err)}
			}
			return content // The end of ctx closes it.
		}})
	}
	for existing, some := range files {
		err := restore.Run(ctx, restore.IntoCluster(c.to, existing), func(yield func(restore.File, error) bool) {
			for _, file := range some {
				if !yield(file, nil) {
					return
				}
			}
		}, func(outcome restore.Outcome) {
			byName[outcome.Name].outcomes = append(byName[outcome.Name].outcomes, outcome)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// spareNewerFiles keeps a run that comes after the writers have moved from undoing their work.
func (c *copier) spareNewerFiles(ctx context.Context, attempts []*attempt) error {
	var names []string
	var owners []*attempt
	for _, a := range attempts {
		for _, name := range a.listed {
			if a.mayReplace && a.err == nil {
				names, owners = append(names, name), append(owners, a)
			}
		}
	}
	there, err := describeAll(ctx, c.to, names, client.Wanted{})
	for i, file := range there {
		if file.Refusal == nil && file.Modified.Sub(owners[i].Modified) > c.from.timeDoubt() {
			owners[i].end(Newer, nil)
		}
	}
	return err
}

type failing struct{ err error }

func (f failing) Read([]byte) (int, error) { return 0, f.err }
