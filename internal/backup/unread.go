package backup

import (
	"context"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/protocol"
)

// The feed does not bring a file up again that a round could not read, and has no names for it. So a point lists such files.

// listUnread completes a point's header. If it cannot list all, it takes the cursor out, and the next round scans.
func (r *round) listUnread(ctx context.Context, h *header, source changes, all scan) error {
	described, err := r.describeUnread(ctx)
	if err != nil {
		return err
	} else if len(described) < len(r.unread) || r.chain.state.Protocol < protocol.UnreadFiles {
		if h.Cursor = ""; source != changes(all) {
			h.Unread, err = r.settleNames(ctx, all)
		}
		return err
	}
	for _, file := range described {
		h.Unread, h.UnreadFiles = append(h.Unread, file.AllNames()...), append(h.UnreadFiles, file.FileID)
	}
	slices.Sort(h.Unread)
	slices.Sort(h.UnreadFiles)
	h.Unread, h.UnreadFiles = slices.Compact(h.Unread), slices.Compact(h.UnreadFiles)
	return nil
}

// addUnread asks again for the files that the last point could not read.
func (d differences) addUnread(s *state) {
	for _, id := range s.UnreadFiles {
		if d.changed.Has(fileKey(id)) || d.gone.Has(fileKey(id)) {
			continue
		}
		w := want{Wanted: client.Wanted{Content: client.Content{FileID: id}}}
		if f := s.file(id); f != nil {
			w.RewriteVersion, w.Size, w.Earlier = f.rewrite, f.size, f.earlier()
		}
		d.changed.Put(fileKey(id), w)
	}
}
