package faults

import "time"

const (
	stormBlows    = 40
	stormPauseMax = 700 * time.Millisecond
)

// storm lets faults overlap: one blow follows another before the cluster has
// recovered, so that they land in elections, repairs and half-done renames. It
// leaves the disks alone, and so there is no limit to how many nodes it may hit.
func (n *nemesis) storm() {
	paused := map[*node]bool{}
	wake := func() {
		for victim := range paused {
			victim.Resume(n.t)
		}
		clear(paused)
	}
	roles := []string{"meta", "gateway", "gateway", "store", "store", "repacker"}
	for range stormBlows {
		victim := n.any(roles[n.random.IntN(len(roles))])
		switch n.random.IntN(8) {
		case 0, 1:
			delete(paused, victim)
			victim.Restart(n.t)
		case 2:
			paused[victim] = true
			victim.Pause(n.t)
		case 3:
			n.cut([]*node{victim}, []*node{n.any("meta")})
		case 4:
			n.cut([]*node{n.any("meta"), n.any("store")}, []*node{victim})
		case 5:
			n.board.Drop()
		case 6:
			n.board.Heal()
		default:
			wake()
		}
		time.Sleep(time.Duration(n.random.Int64N(int64(stormPauseMax))))
	}
	wake()
	n.board.Heal()
}
