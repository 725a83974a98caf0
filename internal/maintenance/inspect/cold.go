package inspect

import (
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// ColdStatus is the state of the cold tier.
type ColdStatus struct {
	// Redundancy is what cold data is given now. Reason says why, if that is not the widest.
	Redundancy string `json:"redundancy"`
	Reason     string `json:"reason,omitempty"`
	// StripedBytes is the live data in stripes, and SavedBytes how much more three copies of it would take.
	StripedBytes int64 `json:"striped_bytes"`
	SavedBytes   int64 `json:"saved_bytes"`
	// WaitingFiles are cold, but kept in copies until there are stores enough.
	WaitingFiles int64 `json:"waiting_files"`
}

func newColdStatus(nodes *roster.Roster) ColdStatus {
	code := placement.RepackCode(nodes)
	status := ColdStatus{Redundancy: code.Label()}
	if wider := placement.ColdCode(nodes); wider != code {
		status.Reason = fmt.Sprintf(`%s stripes would rest on stores that started on empty folders or old copies: %s. If those folders are the right ones, delete "slabs/WITNESS.emptied" in each.`,
			wider.Label(), strings.Join(placement.Emptied(nodes), ", "))
		return status
	}
	if code == entry.WidestCode {
		return status
	}
	next, stores := code+1, slices.DeleteFunc(placement.BulkStores(nodes), func(n *roster.Node) bool { return !placement.TakesSlabs(n) })
	kind := "stores"
	if placement.SparesSSDs(nodes) {
		kind = "hdd stores"
	}
	status.Reason = fmt.Sprintf("%s stripes need %d %s that are up and have room, and there are %d.", next.Label(), next.Width(), kind, len(stores))
	if len(stores) >= next.Width() {
		status.Reason = fmt.Sprintf("%s stripes need %d %s with at most %d in any %s, and the %[5]ss are too few for that.",
			next.Label(), next.Width(), kind, next.FailuresTolerated(), roster.Outermost(placement.BulkStores(nodes)))
	}
	return status
}

func (s *ColdStatus) add(shard *catalog.Summary) {
	s.WaitingFiles += shard.UnstripedFiles
	s.StripedBytes += shard.StripedBytes
	// All striped codes have the same share of parity.
	s.SavedBytes = placement.Copies*s.StripedBytes - entry.WidestCode.Share(s.StripedBytes)*int64(entry.WidestCode.Width())
}

// restripeProblems names what holds up the stripes that only a narrower code can make whole.
func (o observation) restripeProblems(scans *GroupReport) []Problem {
	if scans.TooWideSlabs == 0 {
		return nil
	}
	what := fmt.Sprintf("%d slabs are stripes that are too wide for the stores that are left, and need a narrower code.", scans.TooWideSlabs)
	switch {
	case slices.ContainsFunc(o.summaries, func(a *catalog.Answer) bool { return a.GetSummary().GetRepackPaused() }):
		return []Problem{{what, `They wait for "quarry repack resume".`, "Run that, or bring the stores back."}}
	case !slices.ContainsFunc(o.roster.WithRole(config.Repacker), (*roster.Node).Serving):
		return []Problem{{what, "They wait for a repacker.", "Start or add one, or bring the stores back."}}
	case scans.UnfitSlabs > 0:
		return []Problem{{what, "Some wait for room on the stores. Those without a fragment to spare come first.", "Add stores, free some space, or bring the stores back."}}
	}
	return []Problem{{what, "They are being repacked, those without a fragment to spare first.", "Stop no other store meanwhile."}}
}
