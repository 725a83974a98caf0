package policy_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// answerTypes has what a store answers with. Any other call gets an Ack.
var answerTypes = map[string]proto.Message{
	"node.report": &inspect.Report{}, "node.directions": &meta.MetaAddresses{}, "node.access": &roster.Roster{},
	"store.Read": &store.ReadResponse{}, "store.Tally": &store.InventoryDigestResponse{},
	"store.Stat": &store.CopyInfoList{}, "store.List": &store.CopyInfoList{}, "store.Find": &store.CopyInfoList{},
	"store.Progress": &store.ProgressResponse{}, "store.Reach": &store.ReachResponse{},
	"store.Seen": &timeline.Points{}, "store.Witness": &timeline.Points{},
}

// A store answers every call with nonsense. No node may end, no file may suffer, and the store must be removable.
func TestNonsenseEndsNoNodeAsAnAnswer(t *testing.T) {
	for seed := range uint64(*garbageSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rig.Play(t, rig.Shape{Stores: 5}, func(c *rig.Cluster) {
				ctx, liar := context.Background(), rpc.Mux{}
				id, name := writeSomething(c)
				thief, account := stealing(c, name), c.Meta.Roster().Node(name).CloneVT()
				f := newFuzzer(thief, seed)
				f.numbers = append(f.numbers, id.Slab, id.Slab+1, account.Incarnation)
				for route := range c.Assembled(name).Mux {
					liar[route] = func(context.Context, []byte) (rpc.Message, error) {
						var answer proto.Message = &store.Ack{}
						if kind := answerTypes[route]; kind != nil {
							answer = proto.Clone(kind)
						}
						f.fill(answer.ProtoReflect(), 3)
						return answer.(rpc.Message), nil
					}
				}
				c.Impersonate(name, liar, name)
				for round := range 120 {
					c.Must(thief.beat(account))
					if c.Sleep(time.Second); round%4 == 0 {
						_ = c.Append("default/more", []byte("bytes"))
						_, _ = c.Inspector.Fsck(ctx)
						_, err := json.Marshal(c.Inspector.Status(ctx))
						c.Must(err)
					}
				}
				c.Until("the removal", 10*time.Minute, func() bool {
					account.Incarnation++
					c.Must(thief.beat(account))
					return c.Operator().Drain(ctx, name) == nil && c.Operator().Remove(ctx, name) == nil
				})
				c.Check(string(c.Read("default/secret")) == "a user's bytes", "the file is damaged")
			})
		})
	}
}

// verbatim is a message that is sent as it is.
type verbatim []byte

func (v verbatim) SizeVT() int                                       { return len(v) }
func (v verbatim) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, v), nil }
func (verbatim) UnmarshalVTUnsafe([]byte) error                      { return nil }

func TestAStoresReportThatCannotBeTrueCountsAsNone(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		var answer rpc.Message
		c.Impersonate("store-1", rpc.Mux{"node.report": func(context.Context, []byte) (rpc.Message, error) { return answer, nil }}, "store-1")
		heard := func(report rpc.Message) bool {
			answer = report
			return c.Inspector.Reports(context.Background(), []*roster.Node{c.Meta.Roster().Node("store-1")})[0] != nil
		}
		c.Check(heard(&inspect.Report{StoredBytes: 1 << 40}), "a sound report is not heard")
		for what, report := range map[string]rpc.Message{
			"groups":            &inspect.Report{Groups: []*inspect.GroupReport{{Group: 1, Leads: true, Term: 1 << 40}}},
			"no number":         &inspect.Report{CpuSeconds: math.NaN()},
			"less than no room": &inspect.Report{FreeBytes: -1 << 60},
			"a long text":       &inspect.Report{Mismatches: []*inspect.Mismatch{{Refusal: strings.Repeat("x", 2<<20)}}},
			"an unknown field":  verbatim{0xf8, 0x7f, 1},
			"a very long list":  &inspect.Report{OverloadedShards: make([]uint32, 1<<18)},
		} {
			c.Check(!heard(report), "a report with %s is heard", what)
		}
	})
}

func TestAStoreCannotKeepFsckListingForEver(t *testing.T) {
	for name, step := range map[string]uint64{"the same page": 0, "ever new copies": 1} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
				liar, pages, slab := rpc.Mux{}, 0, uint64(1)
				rpc.Handle(liar, rpc.Route{Name: "store.List"}, func(_ context.Context, request *store.ListRequest) (*store.CopyInfoList, error) {
					page := &store.CopyInfoList{}
					for pages++; pages < 100 && len(page.Copies) < int(request.Limit); slab += step {
						page.Copies = append(page.Copies, &store.CopyInfo{Id: &store.CopyID{Slab: slab}})
					}
					return page, nil
				})
				c.Impersonate("store-1", liar, "store-1")
				_, err := c.Inspector.Fsck(context.Background())
				c.Check(err == nil && pages > 0 && pages < 100, "fsck took %d pages, and gave %v", pages, err)
			})
		})
	}
}

func TestAStoreCannotAskMoreThanAClientDoes(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		thief := stealing(c, "store-1")
		slabs := func(count int) *catalog.Query {
			return &catalog.Query{Kind: &catalog.Query_Slabs{Slabs: &catalog.SlabIDs{Ids: make([]uint64, count)}}}
		}
		c.Must(thief.ask(slabs(catalog.MaxPage)))
		many := append([]byte{0x08, 1}, bytes.Repeat(rpc.Marshal(&meta.AskRequest{Queries: []*catalog.Query{slabs(0)}}), 1000)...)
		for what, err := range map[string]error{
			"two pages of slabs": thief.ask(slabs(2 * catalog.MaxPage)),
			"two pages of holds": thief.ask(&catalog.Query{Kind: &catalog.Query_Holds{Holds: slabs(2 * catalog.MaxPage).GetSlabs()}}),
			"a query of no kind": thief.ask(&catalog.Query{}),
			"many queries":       thief.call("meta-1", "meta.ask", verbatim(many)),
		} {
			c.Check(rpc.ReasonOf(err) == rpc.Forbidden, "%s: %v", what, err)
		}
	})
}
