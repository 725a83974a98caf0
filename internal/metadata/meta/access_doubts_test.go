package meta_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/members"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func wantQuestions(c *rig.Cluster, subjects []string) {
	waiting := status(c).OutdatedGroups
	err := c.Operator().AcceptLoss(context.Background())
	said := fmt.Sprint(err)
	c.Check(errors.Is(err, members.ErrRefused) && strings.Count(said, " says that ") == len(subjects), "the recovery ends with: %v", err)
	for _, subject := range subjects {
		c.Check(strings.Contains(said, "  "+subject+": "), "it does not ask about %s: %v", subject, err)
	}
	c.Sleep(10 * time.Second)
	c.Check(status(c).OutdatedGroups >= waiting, "a group has gone on before the operator has answered")
}

func TestAConfirmedRemovalEndsOnlyTheNodeThatWasNamed(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		backup, liar, victim := quietBackup(c), rpc.Mux{}, c.Identity("meta-1").ID
		c.Must(c.Append("default/lost", []byte("lost")))
		c.Sleep(witnessWindow)
		rpc.Handle(liar, rpc.Route{Name: "node.access"}, func(context.Context, *meta.AccessRequest) (*roster.Roster, error) {
			return &roster.Roster{Removed: []*roster.Node{{Name: "repacker-1", Id: victim}, {Name: "gateway-8", Id: victim}, {Name: "store-1"}, {Name: "a,b\n"}}}, nil
		})
		c.Impersonate("store-4", liar, c.Meta.Roster().Node("store-4").Address)
		restart(c, allMetas, backup.folders)
		c.Until("the status to say so", time.Minute, says(c, "an old copy"))
		for _, verdicts := range []meta.Verdicts{
			{Confirmed: []string{"repacker-1"}, Denied: []string{"store-1"}},                         // One has no answer.
			{Confirmed: []string{"meta-2"}, Denied: []string{"repacker-1", "gateway-8", "store-1"}},  // Nobody has named it.
			{Confirmed: []string{"store-1"}, Denied: []string{"repacker-1", "gateway-8", "store-1"}}, // It has both.
		} {
			err := c.Operator().AcceptLossWith(context.Background(), verdicts)
			c.Check(errors.Is(err, members.ErrRefused), "%v: %v", verdicts, err)
		}
		c.CutPower("repacker-1") // It would end with an error as soon as it heard of its removal.
		current := recoverWith(c, meta.Verdicts{Confirmed: []string{"repacker-1", "gateway-8"}, Denied: []string{"store-1"}})
		c.Check(current.WasRemoved("repacker-1") && current.WasRemoved("gateway-8") && len(current.Removed) == 2, "the removed nodes are %v", current.Removed)
		c.Check(current.GroupsOn(victim) == len(current.Groups) && !slices.ContainsFunc(current.Removed, func(n *roster.Node) bool { return n.Id == victim }),
			"meta-1 has been hit: %v", current)
	})
}

// The other stores have gone back to after the end of a meta certificate, and before a revocation.
func TestTheOperatorDecidesOnALoneLaterSeal(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		for _, n := range c.Meta.Roster().WithRole(config.Repacker) {
			c.CutPower(n.Name)
		}
		addBareKey(c, "kept")
		addBareKey(c, "revoked")
		addBareKey(c, "revoked later")
		metas := quietBackup(c)
		endKeyAndSalt(c)
		stores := backUpMachines(c, allStores)
		changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked later"}})
		c.Sleep(witnessWindow)
		restartMachines(c, allMetas, metas)
		restartMachines(c, allStores, stores)
		current := recoverWith(c, meta.Verdicts{Confirmed: []string{"keys@store-4"}})
		c.Check(current.HasKey("kept") && !current.HasKey("revoked") && !current.HasKey("revoked later"), "the keys are %v", current.Keys)
	})
}

// Nothing can keep the old metadata from running while its one witness is away. But that store need not forget once it is back.
func TestAStoreThatWasAwayStillKeepsAKeyOutOfARecovery(t *testing.T) {
	t.Parallel()
	for story, v := range map[string]struct{ newSalt, restarts, denied bool }{
		"confirmed": {}, "denied": {denied: true}, "away once more": {restarts: true}, "with a salt that was lost": {newSalt: true},
	} {
		t.Run(story, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				for _, n := range c.Meta.Roster().WithRole(config.Repacker) {
					c.CutPower(n.Name)
				}
				addBareKey(c, "kept")
				addBareKey(c, "revoked")
				quietBackup(c)
				others, subjects := slices.Concat(allMetas, allStores), []string{"keys@store-4", "repacker-1"}
				backup := backUpMachines(c, others)
				if drainAndRemove(c, "repacker-1"); v.newSalt {
					endKeyAndSalt(c)
					subjects = append(subjects, "meta-9")
				} else {
					changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
				}
				c.Must(c.Append("default/lost", []byte("lost")))
				c.Sleep(witnessWindow)
				c.CutPower("store-4")
				restartMachines(c, others, backup)
				c.Sleep(time.Minute)
				c.Start("store-4")
				if c.Sleep(10 * time.Second); v.restarts {
					c.CutPower("store-4")
					restartMachines(c, others, backup)
					c.Sleep(time.Minute)
					c.Start("store-4")
					c.Sleep(10 * time.Second)
				}
				verdicts := meta.Verdicts{Confirmed: subjects}
				if v.denied {
					verdicts = meta.Verdicts{Denied: subjects}
				}
				current := recoverWith(c, verdicts)
				c.Check(current.HasKey("kept") && current.HasKey("revoked") == v.denied, "the keys are %v", current.Keys)
				c.Check(current.WasRemoved("repacker-1") != v.denied, "the removed nodes are %v", current.Removed)

				addBareKey(c, "new") // The next recovery neither asks again, nor ends this key.
				backup = backUpMachines(c, allMetas)
				c.Must(c.Append("default/lost too", []byte("lost")))
				c.Sleep(witnessWindow)
				restartMachines(c, allMetas, backup)
				c.Check(recoverOnce(c).HasKey("new"), "the new key is gone")
			})
		})
	}
}
