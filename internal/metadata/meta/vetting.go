package meta

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A meta node that was removed still has its certificate and its address, and a node that missed the
// removal must not depend on it to hear of that. So each node polls the meta nodes about each other: before it
// believes any, before it accepts a change among them, and every few seconds.

const (
	pollPause = 5 * time.Second
	// pollLife is exceeded only by a node that was paused or cut off.
	pollLife = pollPause + 3*seekTimeout
	// pollGrace is how long a poll waits for the rest, once enough meta nodes have answered with no news.
	pollGrace = 100 * time.Millisecond
	// failedPollPause is the least time from a poll that fails to the next. Otherwise each answer that it held back would begin one.
	failedPollPause = 200 * time.Millisecond
	// pollRounds reach from the root group to all known meta nodes, and from those to the ones that they name.
	pollRounds = 3
	// maxLeads bounds how many calls one answer can cause.
	maxLeads = 64
)

var errUnvetted = errors.New("too few meta nodes have confirmed which of them are members")

// vetting is the network of a Client that does not take a meta node's word for being a member.
type vetting struct {
	rpc.Network
	client   *Client
	contacts []string
	// id makes different nodes ask different stores.
	id uint64

	// passed says that a poll has succeeded since the start, and polledAt is when the last one did.
	passed   atomic.Bool
	polledAt atomic.Int64
	// firstHandUntil is when the last poll lapses that needed no store's word.
	firstHandUntil atomic.Int64
	// unconfirmed has the last poll's meta nodes while they are fewer than sure, and no stores have spoken for them since this node was away.
	unconfirmed atomic.Pointer[[]voice]
	sure        int
	servesFiles bool

	polls, confirmations poller
}

// poller runs one poll at a time.
type poller struct {
	mu      sync.Mutex
	running *poll
	// notBefore is when the next poll may begin. It belongs to the one that is running.
	notBefore time.Duration
}

type poll struct {
	done   chan struct{}
	passed bool
}

// VetMetaNodes makes the client distrust the meta nodes that have been removed or revived, as
// far as its identity or any other meta node knows. It comes before the first call.
func (c *Client) VetMetaNodes(self config.Node) {
	c.roster.Store(c.Roster().Knowing(self.FormerMetaNodes))
	c.vetting = &vetting{Network: c.network, client: c, contacts: self.Contacts, id: self.ID}
	c.vetting.sure, c.vetting.servesFiles = min(self.Cluster.Replicas, sureVoices), self.Role == config.Gateway || self.Role == config.Repacker
	c.network = c.vetting
}

// KeepVetting polls the meta nodes until ctx ends.
func (c *Client) KeepVetting(ctx context.Context) {
	for pause := time.Duration(0); task.Sleep(ctx, c.rt, task.ToGrain(c.rt, pause)); {
		if pause = pollPause; !c.vetting.poll(ctx, "") || c.vetting.firstHandFor() < pollLife-pollPause {
			pause = seekTimeout
		}
	}
}

// Vetted returns nil if the roster can be trusted to say which meta nodes are members. It may have to poll them first.
// A node that reaches only one of them cannot tell whether that one was removed, so it waits unless the stores can.
func (c *Client) Vetted(ctx context.Context) error {
	if c.vetting == nil {
		return nil
	}
	return c.vetting.check(ctx, "")
}

func (v *vetting) check(ctx context.Context, lead string) error {
	if v.overdue() && !v.poll(ctx, lead) {
		return errUnvetted
	}
	return nil
}

// overdue reports whether the node has just started, or has been away.
func (v *vetting) overdue() bool {
	return !v.passed.Load() || v.client.rt.Elapsed()-time.Duration(v.polledAt.Load()) > pollLife
}

// Call sends nothing to a meta node that has left, and lets no answer, about the roster or a file, pass unless its sender is a member.
func (v *vetting) Call(ctx context.Context, target string, route rpc.Route, request, response rpc.Message) error {
	answer, fromMeta := response.(*Response)
	if fromMeta && v.client.Roster().Ends(target) {
		return fmt.Errorf("%w: %s is no longer a member", rpc.ErrNotSent, target)
	}
	if fromMeta {
		if err := v.confirmFor(ctx, route); err != nil {
			return fmt.Errorf("%w: %w", rpc.ErrNotSent, err)
		}
	}
	err := v.Network.Call(ctx, target, route, request, response)
	if err != nil || !fromMeta || answer.Roster == nil && answer.Status != Status_STATUS_ANSWERED {
		return err
	}
	if !answer.changesMetaNodes(v.client.Roster()) {
		err = v.check(ctx, target)
	} else if !v.poll(ctx, target) {
		err = errUnvetted
	}
	if err == nil {
		err = v.confirmFor(ctx, route)
	}
	if err == nil && (v.client.Roster().Ends(target) || answer.Roster != nil && answer.Roster.Ends(target)) {
		err = fmt.Errorf("%s is no longer a member", target)
	}
	if err != nil {
		answer.Reset()
	}
	return err
}

// changesMetaNodes reports whether adopting the response's roster would change whom a poll asks.
func (r *Response) changesMetaNodes(known *roster.Roster) bool {
	next := r.Roster
	if next == nil || next.Version <= known.Version && !r.ReplacesLostRoster {
		return false
	}
	if len(next.Groups) != len(known.Groups) || !slices.Equal(next.Groups[roster.RootGroup].Holders(), known.Groups[roster.RootGroup].Holders()) {
		return true
	}
	return slices.ContainsFunc(slices.Concat(known.Nodes, known.Removed), func(n *roster.Node) bool {
		if n.Role != string(config.Meta) {
			return false
		}
		before, after := known.Node(n.Name), next.Node(n.Name)
		return next.WasRemoved(n.Name) != known.WasRemoved(n.Name) ||
			(after != nil || r.UnchangedNodes == 0) && (after.Target() != before.Target() || after.GetId() != before.GetId())
	})
}

// poll joins the poll that is under way, or begins one. The lead, if any, is a further meta node to ask.
func (v *vetting) poll(ctx context.Context, lead string) bool {
	return v.polls.join(ctx, v.client.rt, func() bool {
		passed := v.survey(context.Background(), lead)
		if passed {
			v.passed.Store(true)
		}
		return passed
	})
}

// join reports whether the poll that is under way passes. If there is none, it begins one with survey.
func (r *poller) join(ctx context.Context, rt task.Runtime, survey func() bool) bool {
	r.mu.Lock()
	p := r.running
	if p == nil {
		p = &poll{done: make(chan struct{})}
		r.running = p
		rt.Go(func() {
			if pause := r.notBefore - rt.Elapsed(); pause > 0 {
				task.Sleep(context.Background(), rt, pause)
			}
			began := rt.Elapsed()
			if p.passed = survey(); !p.passed {
				r.notBefore = began + failedPollPause
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			r.running = nil
			close(p.done)
		})
	}
	r.mu.Unlock()
	return rt.Wait(ctx, p.done, task.Forever) && p.passed
}

// survey reports whether enough meta nodes agree, and the roster has every removal and revival that they know of.
func (v *vetting) survey(ctx context.Context, lead string) bool {
	known, began := v.client.Roster(), v.client.rt.Elapsed()
	var replicas []string
	for _, id := range known.Groups[roster.RootGroup].Holders() {
		replicas = append(replicas, known.NodeByID(id).Target())
	}
	targets := slices.Clone(replicas)
	all := slices.Concat(v.contacts, metaTargets(known), []string{lead})
	// The replicas that it knows may all have left while this node was away, and a single one has no peer to say so.
	doubtful := v.overdue() || known.Corroboration() == 1
	if doubtful {
		targets = append(targets, all...)
	}
	var voices, believed []voice
	asked := map[string]bool{}
	for round := range pollRounds {
		targets = slices.DeleteFunc(targets, func(text string) bool {
			target, err := rpc.ParseTarget(text)
			skip := err != nil || target.Role != string(config.Meta) || asked[text] || known.Ends(text)
			asked[text] = true
			return skip
		})
		voices = v.ask(ctx, known, targets, voices)
		believed = unaccused(withoutOutvoted(voices))
		if len(believed) == len(voices) && names(believed) >= known.Corroboration() && !anyIsContradicted(voices) {
			break
		}
		if targets = nil; round == 0 {
			targets = all
		}
		for _, heard := range voices {
			targets = append(targets, heard.said.Targets[:min(len(heard.said.Targets), maxLeads)]...)
		}
	}
	if anyIsContradicted(believed) {
		believed = unaccused(v.withoutOutvotedByStores(ctx, known, withoutOutvoted(voices), believed))
	}
	switch {
	case len(believed) == 0:
		return false
	case names(believed) < known.Corroboration():
		return v.passOnStoresWord(ctx, known, believed)
	case (doubtful || !allAreAmong(replicas, believed)) && v.storesObject(ctx, known, believed):
		return false
	}
	for _, heard := range believed {
		if !v.learnFrom(ctx, heard, believed) {
			return false
		}
	}
	v.noteVoices(believed)
	at := max(began, v.client.rt.Elapsed()-pollPause)
	v.polledAt.Store(int64(at))
	v.firstHandUntil.Store(int64(at + pollLife))
	return true
}

func allAreAmong(targets []string, voices []voice) bool {
	return !slices.ContainsFunc(targets, func(target string) bool {
		return !slices.ContainsFunc(voices, func(heard voice) bool { return heard.from.String() == target })
	})
}

// ask adds the targets' answers to voices.
func (v *vetting) ask(ctx context.Context, known *roster.Roster, targets []string, voices []voice) []voice {
	rt := v.client.rt
	ctx, cancel := rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	var mu sync.Mutex
	content := func() bool {
		return names(voices) >= known.Corroboration() && !slices.ContainsFunc(voices, func(heard voice) bool { return heard.hasNewsFor(known) })
	}
	var stops []func()
	task.Each(rt, len(targets), len(targets), func(i int) {
		said := &MetaAddresses{}
		if v.Network.Call(ctx, targets[i], metaAddressesRoute, &MetaAddressesRequest{}, said) != nil {
			return
		}
		target, _ := rpc.ParseTarget(targets[i])
		mu.Lock()
		defer mu.Unlock()
		if voices = append(voices, voice{target, said}); content() {
			stops = append(stops, rt.AfterFunc(pollGrace, func() {
				mu.Lock()
				enough := content()
				if mu.Unlock(); enough {
					cancel()
				}
			}))
		}
	})
	for _, stop := range stops {
		stop()
	}
	return voices
}

// learnFrom takes the roster of a meta node that has news. It may be older than the present one, which may come from the
// very node that has left. But then most voices must have news, as one may have it from a history that a recovery gave up.
func (v *vetting) learnFrom(ctx context.Context, heard voice, believed []voice) bool {
	c := v.client
	if !heard.hasNewsFor(c.Roster()) {
		return true
	}
	ctx, cancel := c.rt.WithTimeout(ctx, seekTimeout)
	defer cancel()
	response := &Response{}
	if v.Network.Call(ctx, heard.from.String(), knownRosterRoute, &RosterRequest{}, response) != nil || response.Roster == nil {
		return false
	}
	c.adopting.Lock()
	defer c.adopting.Unlock()
	present := c.Roster()
	knowing := slices.DeleteFunc(slices.Clone(believed), func(other voice) bool { return !other.hasNewsFor(present) })
	if heard.hasNewsFor(present) && !heard.hasNewsFor(response.Roster) && (response.Roster.Version > present.Version || 2*names(knowing) > names(believed)) {
		c.replaceRoster(response.Roster)
	}
	return !heard.hasNewsFor(c.Roster())
}

// voice is one meta node's answer in a poll.
type voice struct {
	from rpc.Target
	said *MetaAddresses
}

// accuses reports whether the voice calls a certificate ended.
func (v voice) accuses(other rpc.Target) bool {
	return slices.Contains(v.said.Removed, other.Name) || slices.ContainsFunc(v.said.Targets, func(text string) bool {
		target, _ := rpc.ParseTarget(text)
		return target.Name == other.Name && target.RevivedAt > other.RevivedAt
	})
}

// hasNewsFor reports whether the voice knows of a removal or a revival that a roster lacks.
func (v voice) hasNewsFor(known *roster.Roster) bool {
	return slices.ContainsFunc(v.said.Removed, func(name string) bool { return !known.WasRemoved(name) }) ||
		slices.ContainsFunc(known.WithRole(config.Meta), func(n *roster.Node) bool {
			return !known.WasRemoved(n.Name) && v.accuses(rpc.Target{Name: n.Name, RevivedAt: n.RevivedAt})
		})
}

// knowsMoreThan reports whether the voice knows of a removal or a revival that another does not.
func (v voice) knowsMoreThan(other voice) bool {
	return slices.ContainsFunc(v.said.Removed, func(name string) bool { return !slices.Contains(other.said.Removed, name) }) ||
		slices.ContainsFunc(other.said.Targets, func(text string) bool {
			target, _ := rpc.ParseTarget(text)
			return !other.accuses(target) && v.accuses(target)
		})
}

// contradictedBy returns the voices that have a later roster, and yet know less. Only a recovery or a forgery explains that.
func (v voice) contradictedBy(voices []voice) []voice {
	return slices.DeleteFunc(slices.Clone(voices), func(other voice) bool { return other.said.Version <= v.said.Version || !v.knowsMoreThan(other) })
}

func anyIsContradicted(voices []voice) bool {
	return slices.ContainsFunc(voices, func(v voice) bool { return len(v.contradictedBy(voices)) > 0 })
}

// withoutOutvoted drops the voices that have missed a recovery, and remember what that gave up. Those that
// they accuse have no say in this, and most of the others must contradict them.
func withoutOutvoted(voices []voice) []voice {
	judges := unaccused(voices)
	return slices.DeleteFunc(slices.Clone(voices), func(v voice) bool { return 2*names(v.contradictedBy(judges)) > names(judges) })
}

// unaccused returns the voices that count. One that has left may accuse all the others, so
// those with the most accusers are dropped first, and what they say no longer counts.
func unaccused(voices []voice) []voice {
	for {
		accusers, most := make([]int, len(voices)), 0
		for i, accused := range voices {
			accusers[i] = names(slices.DeleteFunc(slices.Clone(voices), func(v voice) bool { return !v.accuses(accused.from) }))
			most = max(most, accusers[i])
		}
		if most == 0 {
			return voices
		}
		var rest []voice
		for i, v := range voices {
			if accusers[i] < most {
				rest = append(rest, v)
			}
		}
		voices = rest
	}
}

// names counts nodes, as one may answer at several addresses.
func names(voices []voice) int {
	distinct := map[string]bool{}
	for _, v := range voices {
		distinct[v.from.Name] = true
	}
	return len(distinct)
}
