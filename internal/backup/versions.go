package backup

import (
	"context"

	"fernhill.example/quarry/internal/base/protocol"
)

// An index has only the fields of its cluster's version. So until an upgrade is finished, the release that the
// cluster can go back to can go on with the backup. Afterwards the descriptions are stored again, with all that is new.

// outdate has the next round look at all files, and store their descriptions again.
func (s *state) outdate() {
	s.Cursor = ""
	for key, f := range s.files.All() {
		f.Stamp = 0
		s.files.Put(key, f)
	}
}

// adopt comes before a round. It never goes back, as a gateway may not have heard yet that an upgrade is finished.
func (c *chain) adopt(ctx context.Context, clusterVersion uint32) error {
	version := min(clusterVersion, protocol.Version)
	if version <= c.state.Protocol {
		return nil
	}
	if err := c.saveStep(ctx); err != nil {
		return err
	}
	c.state.outdate()
	c.state.Protocol = version
	return nil
}
