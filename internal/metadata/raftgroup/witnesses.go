package raftgroup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/witness"
)

// The quorum rule tolerates one stale disk. If more are stale, such as all of them after a
// restore from backups, only something outside those disks can tell: the voters' marks (marks.go),
// or witnesses, if the identities have gone back too. So a candidate whose confirmed voters are
// not a majority is elected only if it has every entry that either knows to be committed.
// Outdated replicas therefore never have a leader: they answer
// nothing and add nothing to their logs, and remain the plain old copies that they were.

const (
	// witnessReportLife is how long the witnesses' answers are used for elections.
	witnessReportLife = 5 * time.Second
	// witnessReportPause is the least time between two rounds of questions.
	witnessReportPause = 250 * time.Millisecond
	// It grows to outdatedReportPause while they find outdated groups, which may wait hours for the operator.
	outdatedReportPause = time.Second
	// marksMetTicks covers a few campaigns.
	marksMetTicks = 5 * electionTicks
	// AcceptanceLife is how long a replica remembers that the operator accepts a loss.
	// It is short, so that the acceptance cannot cover a later mistake.
	AcceptanceLife = 30 * time.Second
)

// WitnessReport is what the witnesses have seen of all groups.
type WitnessReport struct {
	Witnesses []Witness
	// Stores names all that there are, whether or not they have answered.
	Stores []string
	// EnoughWithoutPanel is set if enough of the witnesses have answered for a group that has no panel yet.
	EnoughWithoutPanel bool
	// NewPanel, if set, returns a panel of those who have answered, or nil: a group's first, or with a number that of a recovery.
	NewPanel func(group, recoveries uint32) *timeline.Panel
	// Outdated are the groups in which no replica that answers has all that the witnesses and the marks know of.
	// The other groups then wait too. They may come from the same backup, and only
	// have had no change since; if they started, the right disks would be the outdated ones.
	Outdated []uint32
	// MarkAhead is set if some group's log once went further than any does now. Only whole records on the stores can show
	// that no client has heard of the rest. For the reason above, the other groups wait for those too.
	MarkAhead bool
	// PanelAway is set if some restarted group finds no quorum of its panel. It may yet turn out to be outdated, so the others wait as well.
	PanelAway bool
	// Unheard are the hosts that were asked about their replicas, and did not answer.
	Unheard []uint64
}

func (t WitnessReport) newPanel(group, recoveries uint32) *timeline.Panel {
	if t.NewPanel == nil {
		return nil
	}
	return t.NewPanel(group, recoveries)
}

// Witness is one witness's answer.
type Witness struct {
	Name string
	Seen *timeline.Points
}

// datedWitnessReport is a report, and when it was asked for.
type datedWitnessReport struct {
	WitnessReport
	askedAt time.Duration
}

// Objection is why a replica that has the votes may not lead.
type Objection struct {
	Kind timeline.Objection
	// Witness is the name of one that has seen what this replica lacks, if there is one.
	// With too few stores, it is one that is needed although a quorum answers.
	Witness string
}

// acceptance is the operator's word that the group is to go on from what it has.
type acceptance struct {
	recoveries uint32
	until      time.Duration
	// command, if there is one, goes into the log before the recovery does.
	command []byte
	// floor is the highest that a witness has seen.
	floor uint64
	// panel is nil if no witness has answered. The group then keeps the one that it has.
	panel *timeline.Panel
}

// runWitnessReports asks the witnesses whenever an election waits for them.
func (h *Host) runWitnessReports(ctx context.Context) {
	var pause time.Duration
	for h.rt.Wait(ctx, h.wantWitnessReport, task.Forever) && ctx.Err() == nil {
		if len(h.askWitnesses(ctx).Outdated) == 0 {
			pause = 0
		}
		pause = min(pause+witnessReportPause, outdatedReportPause)
		h.rt.Wait(ctx, h.wantWitnessReport, 0) // Those who came meanwhile get this answer too.
		for _, g := range h.allGroups() {
			g.do(g.countVotes)
		}
		task.Sleep(ctx, h.rt, pause)
	}
}

func (h *Host) askWitnesses(ctx context.Context) WitnessReport {
	dated := &datedWitnessReport{askedAt: h.rt.Elapsed()}
	dated.WitnessReport = h.config.AskWitnesses(ctx)
	h.witnessReport.Store(dated)
	return dated.WitnessReport
}

func (h *Host) freshWitnessReport() *WitnessReport {
	if t := h.witnessReport.Load(); t != nil && h.rt.Elapsed()-t.askedAt <= witnessReportLife {
		return &t.WitnessReport
	}
	return nil
}

// witnessesAllow reports whether the replica may lead. If that is not known yet, it has the witnesses asked.
func (g *group) witnessesAllow() bool {
	if g.acceptedRecoveries() > 0 {
		return true
	}
	t := g.host.freshWitnessReport()
	if t == nil || slices.ContainsFunc(g.election.grants, func(held grant) bool { return slices.Contains(t.Unheard, held.vote.GetFrom()) }) {
		g.host.wantWitnessReport.Notify()
		return false
	}
	ofStores := g.objectionIn(*t)
	objection := g.withMarks(ofStores)
	if objection == (Objection{}) {
		g.election.marksMetUntilTick = g.ticks + marksMetTicks
	} else if ofStores == (Objection{}) && g.ticks < g.election.marksMetUntilTick && len(g.election.grants) < len(g.known.members.voters) {
		return false // The vote that outweighs the mark is probably on its way again, so the operator is told nothing yet.
	}
	if objection.Kind != timeline.Objection_OBJECTION_NONE && objection.Witness == "" {
		g.host.wantWitnessReport.Notify() // Those who are missing may be just starting.
	}
	if objection.Witness != "" && objection.Kind != g.election.logged {
		g.election.logged = objection.Kind
		g.logger.Error("this replica may not lead: " + objection.String())
	}
	if g.election.objection = objection; g.history.GetPanel() == nil {
		g.election.firstPanel, g.election.stores = t.newPanel(g.id, 0), t.Stores
	}
	return objection.Kind == timeline.Objection_OBJECTION_NONE
}

// objectWithoutVote is for a replica that takes itself for a voter, though its node has left the group. If all
// replicas come from a backup of before that move, nobody gets the votes, and so nobody else would say why.
func (g *group) objectWithoutVote() {
	if g.history == nil || !isQuorum(g.known.members.voters, g.inContact) {
		return
	}
	switch t := g.host.freshWitnessReport(); {
	case t == nil:
		g.host.wantWitnessReport.Notify()
	case slices.Contains(t.Outdated, g.id):
		g.election.objection = Objection{timeline.Objection_OBJECTION_OUTDATED, cmp.Or(g.objectionIn(*t).Witness, "a meta node's identity")}
	default:
		g.election.objection = Objection{}
	}
}

// withMarks adds what the voters' marks say to the witnesses' objection.
func (g *group) withMarks(objection Objection) Objection {
	node := g.forgetfulVoter()
	if node == 0 || objection.Witness != "" {
		return objection
	}
	witness := "the identity of " + cmp.Or(g.host.config.Name(node), fmt.Sprint("node ", node))
	switch {
	case g.history != nil:
		return Objection{timeline.Objection_OBJECTION_OUTDATED, witness}
	case objection.Kind == timeline.Objection_OBJECTION_NONE:
		return Objection{timeline.Objection_OBJECTION_OTHER_FOUNDING, witness}
	default:
		return objection
	}
}

// objection returns the witnesses' last one, for as long as the group lacks nothing else.
func (g *group) objection() Objection {
	if !isQuorum(g.known.members.voters, g.inContact) {
		return Objection{}
	}
	e, awaited := &g.election, Objection{}
	if e.objection.Witness == "" && e.unsealed.Witness != "" {
		return e.unsealed
	}
	if e.awaitedStore != "" {
		awaited = Objection{timeline.Objection_OBJECTION_TOO_FEW_STORES, e.awaitedStore}
	}
	return cmp.Or(e.objection, e.unsealed, awaited)
}

// objectionIn returns the gravest objection.
func (g *group) objectionIn(t WitnessReport) (objection Objection) {
	if !g.hasEnoughIn(t) || t.PanelAway {
		objection.Kind = timeline.Objection_OBJECTION_TOO_FEW_STORES
	}
	if len(t.Outdated) > 0 {
		objection.Kind = timeline.Objection_OBJECTION_OTHER_GROUP
	}
	for _, witness := range t.Witnesses {
		switch seen := witness.Seen.Of(g.id); {
		case seen == nil || g.holds(seen):
		case seen.Founding != g.history.GetFounding():
			return Objection{timeline.Objection_OBJECTION_OTHER_FOUNDING, witness.Name}
		default:
			objection = Objection{timeline.Objection_OBJECTION_OUTDATED, witness.Name}
		}
	}
	return objection
}

// hasEnoughIn reports whether a quorum of the replica's panel has answered.
func (g *group) hasEnoughIn(t WitnessReport) bool {
	return (g.history.GetPanel() != nil || t.EnoughWithoutPanel) && t.Meets(g.quorum(), g.id)
}

// Meets reports whether a group's quorum, which may be empty, has answered. A store that has lost its record, and not its slabs, counts as absent.
func (t WitnessReport) Meets(quorum witness.Quorum, group uint32) bool {
	return len(quorum) == 0 || quorum.MetBy(func(store string) bool {
		return slices.ContainsFunc(t.Witnesses, func(w Witness) bool { return w.Name == store && (!w.Seen.Partial || w.Seen.Of(group) != nil) })
	})
}

// holds reports whether the replica has an entry, which it may not have applied yet.
func (g *group) holds(p *timeline.Point) bool {
	if g.contradicts(p) {
		return false
	}
	if g.history.Contains(p, g.applied.Index) {
		return true
	}
	term, logged := g.log.termAt(p.Index)
	return p.Index > g.applied.Index && logged && term == p.Term && (g.history == nil || g.history.Founding == p.Founding)
}

// Compare returns the groups whose replicas here hold all the given points of theirs, and those
// that are older than one of them. An empty replica, or one of another founding, is neither.
func (h *Host) Compare(points []*timeline.Point) (current, outdated []uint32) {
	for _, g := range h.allGroups() {
		g.do(func() {
			lacking := slices.IndexFunc(points, func(p *timeline.Point) bool { return p.GetGroup() == g.id && !g.holds(p) })
			if lacking < 0 {
				current = append(current, g.id)
			} else if points[lacking].Founding == g.history.GetFounding() {
				outdated = append(outdated, g.id)
			}
		})
	}
	return current, outdated
}

func (o Objection) String() string {
	switch o.Kind {
	case timeline.Objection_OBJECTION_OUTDATED:
		return o.Witness + " has seen later changes than the meta nodes' folders hold"
	case timeline.Objection_OBJECTION_OTHER_FOUNDING:
		return o.Witness + " holds data that the meta nodes' folders know nothing of"
	case timeline.Objection_OBJECTION_OTHER_GROUP:
		return "in another group, no replica that answers has all that the stores have seen"
	default:
		if o.Witness != "" {
			return o.Witness + " may be the only node to know of a write, and is down or not on its own folder"
		}
		return "too few of its panel of stores answer, so it cannot tell whether the meta nodes' folders are current"
	}
}

// Dispute says that a witness, which was away when the groups started, has seen what one of them
// lacks. They stop, and this node's replicas lead again only with the witnesses' consent.
func (h *Host) Dispute() {
	h.witnessReport.Store(nil)
	for _, g := range h.allGroups() {
		g.do(func() {
			if g.disputed = true; g.lead != nil {
				g.stepDown("a store has seen changes that the metadata lacks", raftpb.MsgHeartbeatResp)
			}
		})
	}
}

// AcceptLoss has each group go on from what it has, whatever the witnesses have seen
// beyond that. A group that was never founded, or by another founding than theirs, stays as it is.
// A group that has one of the commands applies it first, perhaps more than once.
// It reports whether any store has answered. If none has, the groups keep their panels.
func (h *Host) AcceptLoss(ctx context.Context, commands map[uint32][]byte) (answered bool) {
	t := h.askWitnesses(ctx)
	for _, g := range h.allGroups() {
		g.do(func() { g.acceptLoss(t, commands[g.id]) })
	}
	return len(t.Witnesses) > 0
}

// AcceptLossOfPanels is AcceptLoss for only those groups that find no quorum of their panels.
func (h *Host) AcceptLossOfPanels(ctx context.Context, commands map[uint32][]byte) (answered bool) {
	t := h.askWitnesses(ctx)
	for _, g := range h.allGroups() {
		g.do(func() {
			if len(t.Witnesses) > 0 && !g.hasEnoughIn(t) {
				g.acceptLoss(t, commands[g.id])
			}
		})
	}
	return len(t.Witnesses) > 0
}

func (g *group) acceptLoss(t WitnessReport, command []byte) {
	recoveries, floor := g.history.GetRecoveries(), uint64(0)
	for _, witness := range t.Witnesses {
		seen := witness.Seen.Of(g.id)
		recoveries, floor = max(recoveries, seen.GetRecoveries()), max(floor, seen.GetFloor())
	}
	if g.history == nil || recoveries >= timeline.MaxRecoveries || g.objectionIn(t).Kind == timeline.Objection_OBJECTION_OTHER_FOUNDING {
		return
	}
	panel := t.newPanel(g.id, recoveries+1)
	if panel == nil && g.history.Panel == nil && t.NewPanel != nil {
		return // It would lead without any panel, and so answer nothing ever.
	}
	if g.accepted = (acceptance{recoveries + 1, g.host.rt.Elapsed() + AcceptanceLife, command, floor, panel}); g.lead != nil {
		g.proposeTimeline()
	}
}

// acceptedRecoveries returns the number of a recovery that is still to be made, or zero.
func (g *group) acceptedRecoveries() uint32 {
	if g.accepted.recoveries <= g.history.GetRecoveries() || g.host.rt.Elapsed() > g.accepted.until {
		return 0
	}
	return g.accepted.recoveries
}
