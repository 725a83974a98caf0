package backup

import (
	"context"
	"errors"
	"io"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

// keepLastGood follows the fetch, in which some files may have proved to have lost bytes.
func (r *round) keepLastGood(ctx context.Context) error {
	unread, err := r.describeUnread(ctx)
	if err != nil || len(unread) == 0 {
		return err
	} else if err := r.carryUnread(ctx, unread); err != nil {
		return err
	}
	return r.relabelUnread(ctx, unread)
}

// relabelUnread gives the last good versions of files that have lost bytes the names and the lives that those have now,
// with the times from which the lives count. Their headers and checksums stay, as they describe the bytes.
func (r *round) relabelUnread(ctx context.Context, unread []*client.Exported) (err error) {
	var whole *state // The chain's own has only the names.
	var lines []line
	lastPublic := restore.PublicIn(r.chain.state.Buckets)
	for _, now := range unread {
		f := r.chain.state.file(now.FileID)
		if f.names() == nil {
			continue
		} else if f.rewrite != now.RewriteVersion {
			r.noteStandIn(f, now, lastPublic)
		}
		v := &version{Size: f.Size, Modified: now.Modified, AsOf: f.AsOf}
		if f.Stamp != now.Stamp && f.Stamp != relabelled(now.Stamp) {
			if whole == nil {
				if whole, err = r.wholeState(ctx); err != nil {
					return err
				}
				defer whole.close()
			}
			last := whole.file(now.FileID)
			if err := whole.space.Err(); err != nil {
				return err
			} else if last.names() == nil {
				continue
			}
			d, kept := now.Description, last.Description
			d.Headers, d.ETag, d.Checksums, d.Parts, d.MD5 = kept.Headers, kept.ETag, kept.Checksums, kept.Parts, kept.MD5
			v.Stamp, v.Description = relabelled(now.Stamp), &d
		} else if f.Modified.Equal(now.Modified) {
			continue
		}
		lines = append(lines, line{File: now.FileID, Rewrite: f.rewrite, Version: v})
	}
	r.changed.Add(int64(len(lines)))
	return r.chain.add(ctx, lines...)
}

func (r *round) wholeState(ctx context.Context) (*state, error) {
	if err := r.chain.saveStep(ctx); err != nil {
		return nil, err
	}
	h, err := r.Archive.readHistory(ctx)
	if err != nil {
		return nil, err
	}
	return r.Archive.readState(ctx, h, r.chain.head.id)
}

// relabelled is not the file's own stamp, so its whole description is stored once it can be read again.
func relabelled(stamp uint64) uint64 { return ^stamp }

// describeUnread returns the files that have lost bytes, as they are now.
func (r *round) describeUnread(ctx context.Context) (unread []*client.Exported, _ error) {
	var wanted []client.Wanted
	for w := range r.unread {
		w.SkipBytes = true
		wanted = append(wanted, w)
	}
	for some := range slices.Chunk(wanted, client.MaxExported) {
		err := r.Client.ExportAll(ctx, some, func(now *client.Exported, _ io.Reader) error {
			if now.Refusal != nil && !errors.Is(now.Refusal, client.ErrNotFound) && !errors.Is(now.Refusal, client.ErrDataLost) {
				return now.Refusal
			}
			if now.Refusal == nil {
				unread = append(unread, now)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return unread, nil
}
