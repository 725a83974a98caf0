package simulation

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
)

const (
	stampTaken   = "check: a witness took a stamp for its entry"
	stampRefused = "check: a witness refused a stamp without its entry"
	gapBridged   = "check: a witness followed earlier stamps"
	readCarried  = "check: a call with entries asked about a read's group"
)

// tailEntryID names an entry of some group's log.
type tailEntryID struct {
	group              uint32
	term, index, stamp uint64
}

// watchTails holds that a store never says that it has an entry whose bytes have not reached its machine,
// and that no leader leaves out bytes before the upgrade has finished.
func (m *machine) watchTails(mux rpc.Mux) {
	const route = "store.Witness"
	if m.witnessedBytes == nil {
		m.witnessedBytes = map[tailEntryID]bool{}
	}
	record := mux[route]
	mux[route] = func(ctx context.Context, encoded []byte) (rpc.Message, error) {
		var request timeline.Updates
		if err := request.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("decode %s: %w", route, err)
		}
		for _, u := range request.Updates {
			for i, entry := range u.Entries {
				if len(entry.Encrypted) > 0 {
					m.witnessedBytes[idOfEntry(u, i)] = true
				} else if m.cluster.gated && !m.cluster.mayBeUpgraded {
					m.cluster.world.Fail(fmt.Errorf("a stamp without its entry has passed the gate to %s", m.Name))
				}
			}
		}
		answer, err := record(ctx, encoded)
		if seen, answered := answer.(*timeline.Points); answered && err == nil {
			m.checkTails(&request, seen.CloneVT())
		}
		return answer, err
	}
}

func idOfEntry(u *timeline.Update, at int) tailEntryID {
	return tailEntryID{u.Latest.Group, u.Latest.Term, u.Latest.Index + 1 + uint64(at), u.Entries[at].Stamp}
}

func (m *machine) checkTails(request *timeline.Updates, seen *timeline.Points) {
	if seen.Expand(request.Updates); len(request.Asked) > 0 {
		m.cluster.record.exercised[readCarried]++
	}
	for _, u := range request.Updates {
		kept, exercised := seen.Keeps(u), m.cluster.record.exercised
		if kept && len(u.EarlierStamps) > 0 {
			exercised[gapBridged]++
		}
		for i, entry := range u.Entries {
			switch id := idOfEntry(u, i); {
			case len(entry.Encrypted) > 0:
			case kept && !m.witnessedBytes[id]:
				m.cluster.world.Fail(fmt.Errorf("%s vouches for bytes that it never got: entry %d of group %d", m.Name, id.index, id.group))
			case kept:
				exercised[stampTaken]++
			case seen.LastIndex(id.group) < id.index:
				exercised[stampRefused]++
			}
		}
	}
}
