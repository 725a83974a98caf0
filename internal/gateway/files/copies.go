package files

import (
	"context"
	"errors"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// These are the gates of protocol.Safeguards for what the copying commands send.

// ClusterVersion is the newest that this gateway has heard of.
func (s *Service) ClusterVersion() uint32 { return max(s.meta.Roster().ClusterVersion, protocol.First) }

// markImport gives the change of an import only the fields that every replica knows.
func (w *write) markImport(c *catalog.Change) {
	if c.Imports = w.meta.Roster().Allows(protocol.Safeguards); c.Imports {
		c.FinalGap = min(w.request.Times.FinalHole(), int64(w.finalZeros))
		return
	} else if c.Past == nil {
		return
	}
	c.Past = c.Past.CloneVT()
	c.Past.CopyOf, c.Past.CreatedDoubt, c.Past.ModifiedDoubt = "", 0, 0
	if c.Attributes = c.Attributes.CloneVT(); c.Attributes != nil {
		c.Attributes.Md5 = nil
	}
}

// settleOnlyName counts a file's names just before the commit, for as long as the shards cannot do so in it.
// The refusal is left to the shard, which may have the receipt of an earlier attempt.
func (s *Service) settleOnlyName(ctx context.Context, request *Request) error {
	if !request.Conditions.GetOnlyName() || s.meta.Roster().Allows(protocol.Safeguards) {
		return nil
	}
	info, err := s.Stat(ctx, request.Name)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if request.Conditions.OnlyName = false; info.GetOtherNames() > 0 {
		request.Conditions.File = new(uint64) // No file has this id.
	}
	return nil
}
