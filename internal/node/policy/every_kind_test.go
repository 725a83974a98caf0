package policy_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// eachKindBut visits a message of every kind but the spared ones, so that a new kind is tried too.
func eachKindBut[M proto.Message](empty M, spared string, visit func(kind string, message M)) {
	fields := empty.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); !slices.Contains(strings.Fields(spared), string(field.Name())) {
			message := empty.ProtoReflect().New()
			message.Set(field, message.NewField(field))
			visit(string(field.Name()), message.Interface().(M))
		}
	}
}

func (a attacker) checkForbidden(what string, err error) {
	a.Check(rpc.ReasonOf(err) == rpc.Forbidden, "%s tried %s, and got: %v", a.Name, what, err)
}

// A node may ask a follower to pass its request on, and the leader then sees the follower's certificate.
func (a attacker) checkThatNoWayProposes(kind string, command *catalog.Command) {
	a.checkForbidden(kind, a.propose(command))
	a.checkForbidden(kind+" in a round", a.proposeAll(proposal(command)))
	detour := proposal(command)
	detour.ForwardTo = a.Cluster.Identity("meta-1").ID
	a.checkForbidden(kind+" through a follower", a.call("meta-1", "meta.propose", detour))
	forwarded := &meta.ForwardedRequest{Route: "meta.propose", Request: rpc.Marshal(proposal(command))}
	a.checkForbidden(kind+" as a follower", a.call("meta-1", "meta.forwarded", forwarded))
}

func TestStoresAndRepackersProposeNoCommandButThoseOfARepack(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		for name, spared := range map[string]string{"store-1": "", "repacker-1": "renew create_slab swap repack_report suspect_slab"} {
			a := stealing(c, name)
			eachKindBut(&catalog.Command{}, spared, a.checkThatNoWayProposes)
			eachKindBut(&roster.Command{}, "", func(kind string, command *roster.Command) { a.checkForbidden(kind, a.changeRoster(command)) })
			for verb := range catalog.Verb(len(catalog.Verb_name)) {
				change := &catalog.Change{Verb: verb, Writer: a.holder()}
				a.checkThatNoWayProposes(verb.String(), &catalog.Command{Kind: &catalog.Command_Change{Change: change}})
			}
		}
	})
}

func TestAStoreAsksNothingThatNamesAFile(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		a := stealing(c, "store-1")
		eachKindBut(&catalog.Query{}, "slabs holds inventory_digest", func(kind string, query *catalog.Query) { a.checkForbidden(kind, a.ask(query)) })
		file := &catalog.FileQuery{Target: &catalog.Target{Name: "default/secret"}, Reader: a.holder()}
		a.checkForbidden("a lookup", a.ask(file.Query()))
		a.checkForbidden("a scan", a.call("meta-1", "meta.scan", &meta.ScanRequest{Shard: 1, FileQuery: file}))
		a.checkForbidden("a watch", a.call("meta-1", "meta.watch", &meta.WatchRequest{FileQuery: file}))
		a.checkForbidden("a claim of files to repack", a.call("meta-1", "meta.claim", &meta.ClaimRequest{Shard: 1, Limit: 1}))
	})
}

func TestAGatewayTakesNoStepTowardsTheDeletionOfASlab(t *testing.T) {
	steps := []string{"expire_lease", "fence", "demand_check", "release_hold", "released", "close_slab", "mark_sealed", "forget_slab", "replace_copy", "abandon_copy"}
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		tried := 0
		eachKindBut(&catalog.Command{}, "", func(kind string, command *catalog.Command) {
			if slices.Contains(steps, kind) {
				stealing(c, secondGateway.Name).checkThatNoWayProposes(kind, command)
				tried++
			}
		})
		c.Check(tried == len(steps), "only %d of the commands exist", tried)
	})
}
