package restore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

type pinner func(context.Context, client.File, client.Content) (client.Info, error)

// settle repeats an attempt at a name for as long as it loses races.
func (c *cluster) settle(ctx context.Context, attempt func(pinner) (placement, error)) (p placement, err error) {
	pin := copying.Pin
	for range copying.Attempts {
		if p, err = attempt(pin); err == nil {
			return p, nil
		} else if !copying.LostRace(err) && copying.RefusedInDoubt(err) == nil || errors.As(err, new(unreadable)) {
			break
		} else if c.ReplaceGrowing {
			pin = copying.PinGrowing
		}
	}
	p.Outcome, err = failure(ctx, err)
	return p, err
}

// putAlone gives a name the file's bytes. It looks at the name itself, unless found says what has that.
func (c *cluster) putAlone(ctx context.Context, file *File, index int, found *client.Exported) (placement, error) {
	put := file.importOf(index)
	return c.settle(ctx, func(pin pinner) (p placement, err error) {
		there := found
		if found = nil; isFree(there) {
			there = nil
		} else if !isFile(there) {
			if there, err = c.occupant(ctx, put.Name); err != nil {
				return p, err
			}
		}
		var old client.Info
		if there != nil {
			p.fileID = strconv.FormatUint(there.FileID, 10)
			if p.Result, err = c.judge(ctx, file, put.Name, there); err != nil || p.Result != "" {
				return p, err
			} else if old, err = pin(ctx, copying.FileOf(c.client, put.Name), there.Content); err != nil {
				return p, err
			}
		}
		if err := c.Exposes(put.Name); err != nil {
			return p, err
		}
		p.Result = Restored
		continues, err := c.continues(ctx, file, put.Name, there, old)
		if continues {
			p.fileID, err = c.sendRest(ctx, file, put, old)
		} else if err == nil {
			p.fileID, err = c.write(ctx, file, put, old)
		}
		return p, err
	})
}

// write replaces just this old version, which is zero for a free name. It returns the file's id.
func (c *cluster) write(ctx context.Context, file *File, put client.Import, old client.Info) (fileID string, _ error) {
	send := c.send
	switch {
	case file.needsDraft():
		send = c.sendSparse
	case old.FileID == "":
		return c.send(ctx, file, put)
	case old.OtherNames == 0:
		put.Replace = true
		return c.sendIf(ctx, file, put, copying.Still(old))
	}
	name := put.Name
	if put.Lifetime.Ruled {
		put.Lifetime.RuledAs = cmp.Or(put.Lifetime.RuledAs, name)
	}
	err := copying.ThroughDraft(ctx, c.client, name, func(draft client.File) (err error) {
		put.Name = draft.String()
		if i := slices.Index(put.RulingNames, name); i >= 0 {
			put.RulingNames = slices.Replace(slices.Clone(put.RulingNames), i, i+1, put.Name)
		}
		if fileID, err = send(ctx, file, put); err != nil {
			return err
		}
		return c.client.ImportRename(ctx, put.Name, name, client.IfFileID(fileID), copying.Over(old))
	})
	return fileID, err
}

func (c *cluster) send(ctx context.Context, file *File, put client.Import) (string, error) {
	return c.sendIf(ctx, file, put, nil)
}

func (c *cluster) sendIf(ctx context.Context, file *File, put client.Import, conditions []client.WriteOption) (fileID string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, err := c.client.Import(ctx, put, func() io.Reader { return file.content(ctx) }, conditions...)
	if result.Present || errors.Is(err, client.ErrExists) { // The name has been taken, or its file linked.
		return "", client.ErrChanged
	}
	return result.FileID, err
}

// link gives a file that has been placed a further name.
func (c *cluster) link(ctx context.Context, file *File, placed, fileID, name string) (Outcome, error) {
	ours, importLink := client.IfFileID(fileID), c.client.ImportLink
	if slices.Contains(file.RulingNames, name) {
		importLink = c.client.ImportRulingLink
	}
	options := []client.WriteOption{ours}
	if !file.Named.IsZero() {
		options = append(options, client.NamedAt(file.Named))
	}
	linkAs := func(name string) error {
		err := importLink(ctx, placed, name, options...)
		if copying.IsAny(err, client.ErrNotFound, client.ErrPreconditionFailed) {
			return errors.New(placed + " has expired or been replaced before it could be linked")
		}
		return err
	}
	p, err := c.settle(ctx, func(pin pinner) (placement, error) {
		p := placement{Outcome: Outcome{Result: Restored}}
		exposure := c.Exposes(name)
		if exposure == nil {
			if err := linkAs(name); !errors.Is(err, client.ErrExists) {
				return p, err
			}
		}
		there, err := c.occupant(ctx, name)
		if there == nil || err != nil {
			return p, cmp.Or(err, exposure, client.ErrChanged)
		} else if strconv.FormatUint(there.FileID, 10) == fileID {
			return placement{Outcome: Outcome{Result: Present}}, nil
		} else if spared, err := c.judgeLink(ctx, file, name, there); spared != "" || err != nil {
			return placement{Outcome: Outcome{Result: spared}}, err
		} else if exposure != nil {
			return p, exposure
		}
		old, err := pin(ctx, copying.FileOf(c.client, name), there.Content)
		if err != nil {
			return p, err
		}
		return p, copying.ThroughDraft(ctx, c.client, name, func(draft client.File) error {
			if err := linkAs(draft.String()); err != nil {
				return err
			}
			return c.client.ImportRename(ctx, draft.String(), name, ours, copying.Over(old))
		})
	})
	return p.Outcome, err
}
