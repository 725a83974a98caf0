package meta

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/metadata/roster"
)

// One store's word removes nobody, as the store may lie. But it may also be the only node that remembers.
// So the operator decides, and a lie can only cause a question.

// KeysOf begins the subject of a doubt about a node's seal of key ids. The node's name follows.
const KeysOf = "keys@"

// maxDoubtsOfANode bounds what a liar can have shown. An honest node's further doubts are asked about once these are answered.
const maxDoubtsOfANode = 64

// plainName leaves out names that no node can have had, and that an operator could not type.
var plainName = regexp.MustCompile(`^\w[\w.-]{0,63}$`)

// doubt is a removal that a recovery would undo, unless the operator confirms it.
type doubt struct {
	*Doubt
	// One of these is set.
	node           *roster.Node
	keyIDs, access *roster.Roster
}

// weigh notes what stores and repackers say beyond the rosters and seals that count.
func (e *evidence) weigh(reports []accessReport, secret string) {
	e.staysOut = map[string]bool{}
	for _, later := range slices.Concat(e.lost.Rosters, e.lost.WithoutKeys, []*roster.Roster{e.known}) {
		for _, gone := range later.Removed {
			e.staysOut[gone.GetName()] = true
		}
	}
	for _, r := range reports {
		if r.access == nil || r.fromMetaNode() || r.fromGateway() {
			continue
		}
		e.heard = append(e.heard, r.name)
		if r.keyIDs != nil && !slices.ContainsFunc(e.seals, func(seal *roster.Roster) bool { return supersedes(seal, r.keyIDs) }) {
			e.doubts = append(e.doubts, doubt{Doubt: &Doubt{Subject: KeysOf + r.name, SaidBy: r.name}, keyIDs: r.keyIDs})
		}
		removed := r.access.Removed
		for _, former := range r.former {
			e.weighFormerKeys(r.name, former, secret)
			removed = slices.Concat(removed, former.GetRemoved())
		}
		for _, gone := range removed {
			if !e.staysOut[gone.GetName()] && plainName.MatchString(gone.GetName()) {
				e.doubts = append(e.doubts, doubt{Doubt: &Doubt{Subject: gone.Name, SaidBy: r.name}, node: recordOf(gone, e.known)})
			}
		}
	}
}

func supersedes(seal, other *roster.Roster) bool {
	sameVersion := other.CloneVT()
	sameVersion.Version = seal.Version
	return seal.Version > other.Version || seal.EqualVT(sameVersion)
}

// recordOf keeps a liar from hiding another node's id behind the name that the operator confirms.
func recordOf(gone *roster.Node, known *roster.Roster) *roster.Node {
	if listed := known.Node(gone.Name); listed != nil {
		gone = listed
	} else if known.NodeByID(gone.Id) != nil {
		return &roster.Node{Name: gone.Name, Role: gone.Role}
	}
	return &roster.Node{Id: gone.Id, Name: gone.Name, Serial: gone.Serial, Role: gone.Role, Address: gone.Address, HttpListen: gone.HttpListen}
}

// questions returns the doubts that have no answer yet.
func (e *evidence) questions(answered []string) (open []*Doubt) {
	count := map[string]int{}
	for _, d := range e.doubts {
		if count[d.SaidBy] < maxDoubtsOfANode && !slices.Contains(answered, d.Subject) && !slices.ContainsFunc(open, d.EqualVT) {
			count[d.SaidBy]++
			open = append(open, d.Doubt)
		}
	}
	return open
}

// confirm adds what the operator has confirmed to what counts. It returns a subject that no store speaks of, if there is one:
// that catches a slip of the operator, and gives a gateway no power to remove a meta node.
func (e *evidence) confirm(subjects []string) (unfounded string) {
	confirmed := &roster.Roster{Version: math.MaxInt64}
	for _, subject := range subjects {
		switch i := slices.IndexFunc(e.doubts, func(d doubt) bool { return d.Subject == subject }); {
		case i >= 0 && e.doubts[i].node != nil:
			confirmed.Removed = append(confirmed.Removed, e.doubts[i].node)
		case i >= 0:
			e.confirmKeys(subject)
		case !e.countsAnyway(subject):
			return subject
		}
	}
	if len(confirmed.Removed) > 0 {
		e.lost.WithoutKeys = append(e.lost.WithoutKeys, confirmed)
	}
	return ""
}

// confirmKeys takes both the present and the former seal of a node, if both are in doubt.
func (e *evidence) confirmKeys(subject string) {
	for _, d := range e.doubts {
		switch {
		case d.Subject != subject:
		case d.access != nil:
			e.lost.Rosters = append(e.lost.Rosters, d.access)
		default:
			e.seals = append(e.seals, d.keyIDs)
		}
	}
}

// countsAnyway holds once another node has come up that knows, or the root group has recovered.
func (e *evidence) countsAnyway(subject string) bool {
	node, isSeal := strings.CutPrefix(subject, KeysOf)
	return e.staysOut[subject] || isSeal && slices.Contains(e.heard, node)
}
