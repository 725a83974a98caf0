package meta_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// endKeyAndSalt revokes a key, and has the stores' seals made with a salt that no backup has.
func endKeyAndSalt(c *rig.Cluster) {
	c.Must(c.Operator().RevokeIdentity(context.Background(), config.NodeRecord{ID: 99, Name: "meta-9", Role: config.Meta}))
	changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
	c.Sleep(witnessWindow)
}

func TestARecoveryAsksNodesThatJoinedSinceTheBackup(t *testing.T) {
	t.Parallel()
	for _, lead := range []string{"the operator's gateway names it", "its heartbeats come"} {
		t.Run(lead, func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				addBareKey(c, "kept")
				addBareKey(c, "revoked")
				backup := quietBackup(c)
				c.AddGateway("gateway-2")
				endKeyAndSalt(c)
				c.Carry = func(_ context.Context, from string, message rpc.Message) error {
					if request, ok := message.(*meta.AcceptLossRequest); ok && lead == "its heartbeats come" {
						request.Nodes = nil
					} else if _, ok := message.(*meta.RosterRequest); ok && from == "gateway-2" && lead != "its heartbeats come" {
						return rpc.ErrNotSent
					}
					return nil
				}
				restartMachines(c, allMetas, backup)
				c.Sleep(5 * time.Second)
				current := recoverOnce(c)
				c.Check(current.HasKey("kept") && !current.HasKey("revoked") && current.WasRemoved("meta-9"), "the roster is %v", current)
			})
		})
	}
}

func TestThievesGainNothingByBeingNamedInARecovery(t *testing.T) {
	t.Parallel()
	type thief struct{ name, address string }
	for name, thieves := range map[string][]thief{
		"one store at two addresses": {{"store-4", "here"}, {"store-4", "there"}},
		"two removed stores":         {{"store-8", "here"}, {"store-9", "there"}},
		"a removed gateway":          {{"gateway-9", "here"}},
		"a removed meta node":        {{"meta-9", "here"}},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				backup, liar := quietBackup(c), rpc.Mux{}
				rpc.Handle(liar, rpc.Route{Name: "node.access"}, func(context.Context, *meta.AccessRequest) (*roster.Roster, error) {
					return &roster.Roster{Version: 1 << 60, Removed: []*roster.Node{{Name: "store-1"}}}, nil
				})
				var named []string
				for i, thief := range thieves {
					role, _, _ := strings.Cut(thief.name, "-")
					if thief.name != "store-4" {
						c.Must(c.Operator().RevokeIdentity(context.Background(), config.NodeRecord{ID: uint64(90 + i), Name: thief.name, Role: config.Role(role)}))
					}
					c.ServeAs(rpc.Identity{Name: thief.name, Role: role}, liar, thief.address)
					named = append(named, rpc.Target{Role: role, Name: thief.name, Address: thief.address}.String())
				}
				c.Must(c.Append("default/lost", []byte("lost")))
				c.Sleep(witnessWindow)
				c.CutPower("store-4")
				c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
					if request, ok := message.(*meta.AcceptLossRequest); ok {
						request.Nodes = slices.Concat(request.Nodes, named)
					}
					return nil
				}
				restartMachines(c, allMetas, backup)
				var verdicts meta.Verdicts
				if thieves[0].name == "store-4" { // Only a member is worth a question.
					verdicts.Denied = []string{"store-1"}
				}
				c.Check(!recoverWith(c, verdicts).WasRemoved("store-1"), "the lie was believed")
			})
		})
	}
}

// Only the stores know, and no gateway.
func TestARecoveryOpensSealsFromAfterAMetaCertificateHasEnded(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		addBareKey(c, "revoked")
		backup := quietBackup(c)
		endKeyAndSalt(c)
		restartMachines(c, allMetas, backup)
		c.Check(!recoverOnce(c).HasKey("revoked"), "the revoked key is back")
	})
}

func TestARecoveryWithAnEarlierSaltEndsTheVersionsOfATokenThatHadEnded(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		ctx := context.Background()
		begin := func(name string) *keyring.Key {
			next, err := c.Keys.BeginRotation(ctx, name)
			c.Must(err)
			return next
		}
		addBareKey(c, "kept")
		oldUser, oldAdmin, admin, s3 := begin(config.UserKey), begin(config.AdminKey), begin(config.AdminKey), begin(config.S3Key)
		backup := quietBackup(c)
		user := begin(config.UserKey)
		laterS3 := begin(config.S3Key)
		c.Must(c.Keys.FinishRotation(ctx, config.UserKey, user.Token()))
		c.Must(c.Keys.FinishRotation(ctx, config.AdminKey, admin.Token(), s3.ID(), laterS3.ID()))
		endKeyAndSalt(c)
		salt := c.Meta.Roster().ClusterKeySalt(config.UserKey, user.ID())
		stolen := roster.OpenKeyIDs("", c.Assembled("store-1").Meta.Roster().SealedKeyIds) // The rig's meta nodes have the empty secret.
		c.Check(stolen.HasKey("kept") && !bytes.Contains(rpc.Marshal(stolen), []byte(salt)), "an ended meta node reads %v", stolen)

		restartMachines(c, allMetas, backup)
		current := recoverOnce(c)
		tokens := c.Keys.ClusterTokens(current)
		c.Check(current.HasKey("kept"), "a valid key is gone")
		c.Check(len(tokens[config.UserKey]) == 1 && tokens[config.UserKey][0] != oldUser.Token(), "the user's tokens are %v", tokens[config.UserKey])
		c.Check(slices.Equal(tokens[config.AdminKey], []string{admin.Token()}), "the admin's tokens are %v, and %s had ended", tokens[config.AdminKey], oldAdmin.Token())
		c.Check(len(tokens[config.S3Key]) == 2 && tokens[config.S3Key][1] == s3.Token(), "the S3 keys are %v", tokens[config.S3Key])
		c.Must(c.Keys.FinishRotation(ctx, config.UserKey, begin(config.UserKey).Token()))
	})
}

// recoverAdminKey ends the backup's only admin token and its salt, and returns the versions that a recovery leaves.
func recoverAdminKey(c *rig.Cluster) []string {
	rotateAdminKey(c, "ended", "the old salt")
	backup := quietBackup(c)
	rotateAdminKey(c, "present", "the new salt")
	endKeyAndSalt(c)
	restartMachines(c, allMetas, backup)
	return recoverOnce(c).ClusterKeyIDs(config.AdminKey)
}

func TestARecoveryWithAnEarlierSaltLetsTheAuthorityMakeAnAdminToken(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		recoverAdminKey(c)
		gateway := c.Assembled("gateway-1")
		secrets := gateway.Config.Secrets
		secrets.KeySeed, secrets.AuthorityTokenHash = "seed", config.HashToken("the authority's")
		keys := keyring.New(gateway.Runtime, gateway.Meta, secrets)
		authority, err := keys.ByToken(context.Background(), "the authority's")
		c.Must(err)
		ctx := keyring.With(context.Background(), authority)
		next, err := keys.BeginRotation(ctx, config.AdminKey)
		c.Must(err)
		c.Must(keys.FinishRotation(ctx, config.AdminKey, next.Token()))
		admin, err := keys.ByToken(context.Background(), next.Token())
		c.Must(err)
		c.Must(admin.AllowCluster())
	})
}

func TestARecoveryWithAnEarlierSaltBringsNoAdminTokenBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		ids := recoverAdminKey(c)
		c.Check(len(ids) > 0 && !slices.Contains(ids, "ended"), "an ended token is back: %q", ids) // None stands for the founding one.
	})
}

func TestARecoveryReplacesASaltThatAnEndedMetaNodeKnows(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.Must(c.Operator().RevokeIdentity(context.Background(), config.NodeRecord{ID: 98, Name: "meta-8", Role: config.Meta}))
		backup := quietBackup(c)
		stolen := c.Assembled("meta-1").Meta.Roster()
		endKeyAndSalt(c)
		restartMachines(c, allMetas, backup)
		current := recoverOnce(c)
		c.Check(current.WasRemoved("meta-9"), "the ended identity is back")
		c.Until("a store to have the roster", 10*time.Second, func() bool { return c.Assembled("store-1").Meta.Roster().Version >= current.Version })
		sealed := c.Assembled("store-1").Meta.Roster().SealedAccess
		c.Check(stolen.OpenAccess("", sealed) == nil, "the ended identity opens the new seals")
		c.Check(c.Assembled("meta-1").Meta.Roster().OpenAccess("", sealed) != nil, "the meta nodes do not open them")
	})
}

func TestOneStoreKeepsAKeyOutOfARecoveryWithAnEarlierSalt(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		addBareKey(c, "revoked")
		backup := quietBackup(c)
		endKeyAndSalt(c)
		for _, n := range slices.Concat(c.Meta.Roster().WithRole(config.Store)[1:], c.Meta.Roster().WithRole(config.Repacker)) {
			c.CutPower(n.Name)
		}
		restartMachines(c, allMetas, backup)
		c.Check(!recoverWith(c, meta.Verdicts{Denied: []string{"meta-9"}}).HasKey("revoked"), "the revoked key is back")
	})
}

func TestOneStoreAndAnEndedMetaNodeEndNoKeyInARecovery(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
		addBareKey(c, "kept")
		backup, liar, asked := quietBackup(c), rpc.Mux{}, false
		endKeyAndSalt(c)
		rpc.Handle(liar, rpc.Route{Name: "node.access"}, func(context.Context, *meta.AccessRequest) (*roster.Roster, error) {
			asked = true
			return &roster.Roster{SealedKeyIds: (&roster.Roster{Version: 1 << 60, SealSalt: "any"}).SealKeyIDs("")}, nil
		})
		c.Impersonate("store-4", liar, "store-4")
		restartMachines(c, allMetas, backup)
		c.Check(recoverWith(c, meta.Verdicts{Denied: []string{"keys@store-4"}}).HasKey("kept") && asked, "the lie was believed, or not heard")
	})
}
