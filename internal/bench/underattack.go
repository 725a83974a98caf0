package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/mob"
	"fernhill.example/quarry/internal/bench/wire"
)

const (
	// GatewayMemoryBound and OtherMemoryBound are what docs/limits.md states for a node under attack.
	GatewayMemoryBound = 2 << 30
	OtherMemoryBound   = 1 << 30

	attackedP99Bound = 100 * time.Millisecond
	// PromptUnderAttack ends the name of the only condition of UnderAttack that is about speed.
	PromptUnderAttack = "the other key's p99 is under 100 ms"

	bystanderFiles = 200
)

// UnderAttack runs attacks one after another, each with a key of its own. Meanwhile the
// cluster's token appends and reads, and the operator asks for the status and at last
// revokes the key. All of them must meet in one gateway, so give the Bench only one.
type UnderAttack struct {
	Attacks []Attack
	// Rate is that of the appends, and also that of the reads.
	Rate float64
	// Duration is that of each attack.
	Duration time.Duration
	// Files is how many there are to list, and Pieces how many the long file has.
	Files, Pieces int
}

func (u UnderAttack) run(ctx context.Context, s *session) error {
	s.report.Title = fmt.Sprintf("%.0f appends and as many reads a second, for %v under each attack", u.Rate, u.Duration)
	for i, attack := range u.Attacks {
		s.Progress("%s: %d %s", attack.Name, attack.Clients, attack.Description)
		a := &attacker{session: s, UnderAttack: u, target: s.path("target", i)}
		if err := a.measure(ctx, attack); err != nil {
			return fmt.Errorf("%s: %w", attack.Name, err)
		}
	}
	return nil
}

func (a *attacker) measure(ctx context.Context, attack Attack) error {
	if attack.prepare != nil {
		if err := attack.prepare(ctx, a); err != nil {
			return err
		}
	}
	logs := a.newLogs(bystanderFiles, ledger.Mixed)
	for i, log := range logs {
		log.path = a.path(attack.Name, i)
	}
	if err := each(ctx, len(logs), setupWorkers, func(ctx context.Context, i int) error { return logs[i].mustAppend(ctx) }); err != nil {
		return err
	}
	var key client.NewKey
	create := wire.Request{Method: http.MethodPost, Path: "/v1/keys", Body: []byte(`{"name": "bench attacker", "right": "write"}`)}
	if err := a.asOperator(ctx, &create, &key); err != nil {
		return err
	}
	a.token = key.Token
	hostile, err := a.mob(attack)
	if err != nil {
		return err
	}

	var counts mob.Counts
	var attacking sync.WaitGroup
	attackCtx, endAttack := context.WithCancel(ctx)
	defer endAttack()
	attacking.Go(func() { hostile.Run(attackCtx, &counts) })
	appends, reads := newMeter(a.observe), newMeter(a.observe)
	var bystanders sync.WaitGroup
	bystanders.Go(func() {
		appends.offer(ctx, a.Rate, a.Duration, func() (time.Time, error) { return logs[rand.IntN(len(logs))].append(ctx) })
	})
	bystanders.Go(func() {
		reads.offer(ctx, a.Rate, a.Duration, func() (time.Time, error) {
			log := logs[rand.IntN(len(logs))]
			return log.read(log.Tail())
		})
	})
	operator := operatorView{peakBytes: map[string]int64{}}
	for end := time.Now().Add(a.Duration); time.Now().Before(end) && sleep(ctx, time.Second) == nil; {
		operator.askForStatus(ctx, a)
	}
	revoke := wire.Request{Method: http.MethodDelete, Path: "/v1/keys/" + key.ID, Token: a.Cluster.AdminToken}
	revoked := operator.ask(ctx, a, &revoke, nil)
	endAttack()
	attacking.Wait()
	bystanders.Wait()
	if !revoked {
		_, _ = a.retry(context.WithoutCancel(ctx), &revoke, nil) // The key must not outlive the run.
	}
	operator.askForStatus(ctx, a) // Memory is slow to be returned, so this shows it if the operator was locked out.

	a.publish(attack.Name, appends.total(), reads.total(), &operator, &counts)
	a.report.figure(figurePrefix(attack.Name)+latenessFigure, appends.lateness.percentile(99))
	if err := a.remove(ctx, a.target); err != nil {
		return err
	}
	return each(ctx, len(logs), setupWorkers, func(ctx context.Context, i int) error { return logs[i].verify(ctx) })
}

func (a *attacker) mob(attack Attack) (mob.Mob, error) {
	gateway, err := url.Parse(a.Cluster.Gateways[0])
	if err != nil {
		return mob.Mob{}, err
	}
	m := mob.Mob{
		Address: net.JoinHostPort(gateway.Hostname(), cmp.Or(gateway.Port(), gateway.Scheme)),
		Clients: attack.Clients, Act: func(c *mob.Client) { attack.act(a, c) },
	}
	if gateway.Scheme == "https" {
		m.TLS, err = a.Cluster.TLSConfig()
	}
	return m, err
}

// asOperator makes one attempt at a request on a new connection, as a command would.
func (a *attacker) asOperator(ctx context.Context, request *wire.Request, answer any) error {
	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	fresh := &session{Bench: a.Bench}
	if err := fresh.connect(ctx); err != nil {
		return err
	}
	request.Token, request.Timeout = a.Cluster.AdminToken, statusTimeout
	consume := decodeInto(answer)
	if answer == nil {
		consume = nil
	}
	_, err := fresh.gateway.Do(request, consume)
	return err
}

// operatorView is what the operator met with during an attack.
type operatorView struct {
	asked    int
	failures []error
	// peakBytes is the most memory that the status showed of any node, by role.
	peakBytes map[string]int64
}

func (o *operatorView) ask(ctx context.Context, a *attacker, request *wire.Request, answer any) (answered bool) {
	o.asked++
	err := a.asOperator(ctx, request, answer)
	if err != nil {
		o.failures = append(o.failures, err)
	}
	return err == nil
}

func (o *operatorView) askForStatus(ctx context.Context, a *attacker) {
	var status client.Status
	o.ask(ctx, a, &wire.Request{Method: http.MethodGet, Path: "/v1/status"}, &status)
	for _, node := range status.Nodes {
		o.peakBytes[node.Role] = max(o.peakBytes[node.Role], node.MemoryBytes)
	}
}

func figurePrefix(attack string) string { return strings.ReplaceAll(attack, "-", "_") + "_" }

func (a *attacker) publish(name string, appends, reads Interval, operator *operatorView, counts *mob.Counts) {
	r, prefix := a.report, figurePrefix(name)
	r.figure(prefix+"connections", float64(counts.Connections.Load()))
	r.figure(prefix+"served", float64(counts.Served.Load()))
	r.figure(prefix+"append_p99_ms", appends.P99)
	r.figure(prefix+"read_p99_ms", reads.P99)

	failed := appends.Failed + reads.Failed
	r.require(name+": the other key has no failure", failed == 0, "%d of %d", failed, appends.Requests+reads.Requests)
	r.require(name+": "+PromptUnderAttack, max(appends.P99, reads.P99) < milliseconds(attackedP99Bound),
		"appends %.1f ms, reads %.1f ms", appends.P99, reads.P99)
	r.require(name+": the operator gets the status and revokes the key", len(operator.failures) == 0,
		"%d of %d requests failed", len(operator.failures), operator.asked)
	if len(operator.failures) > 0 {
		r.note("%s: the operator failed: %v", name, operator.failures[0])
	}
	var peaks []string
	within := len(operator.peakBytes) > 0
	for _, role := range slices.Sorted(maps.Keys(operator.peakBytes)) {
		peak, bound := operator.peakBytes[role], int64(OtherMemoryBound)
		if role == "gateway" {
			bound = GatewayMemoryBound
		}
		within, peaks = within && peak <= bound, append(peaks, fmt.Sprintf("%s %d MiB", role, peak>>20))
	}
	r.require(name+": no node passes its memory bound", within, "%s", strings.Join(peaks, ", "))
}
