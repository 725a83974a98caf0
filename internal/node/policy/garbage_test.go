package policy_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/node/policy"
	"fernhill.example/quarry/test/rig"
)

var garbageSeeds = flag.Int("garbage", 2, "how many seeds of garbage each role sends")

// A replica halts at what it does not understand, so that must never reach a log.
func TestWhatNoReplicaWouldUnderstandIsNotProposed(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	field := func(number protowire.Number, body []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), body)
	}
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		for what, request := range map[string]*meta.ProposeRequest{
			"no message":            {Group: 1, Command: []byte("\xffgarbage")},
			"an unknown command":    {Group: 1, Commands: 1, Command: field(1, unknown)},
			"an unknown field":      {Group: 1, Commands: 1, Command: field(1, field(1, unknown))},
			"an unknown verb":       proposal(&catalog.Command{Kind: &catalog.Command_Change{Change: &catalog.Change{Verb: 99}}}),
			"an unknown change":     {Command: unknown},
			"a key's unknown right": {Command: rpc.Marshal(&roster.Command{Kind: &roster.Command_AddKey{AddKey: &roster.AddKey{Key: &roster.Key{Id: "key", Right: 99}}}})},
		} {
			err := stealing(c, "gateway-2").call("meta-1", "meta.propose", request)
			c.Check(rpc.ReasonOf(err) == rpc.Forbidden, "%s: %v", what, err)
			// The script's own calls pass the policy unchecked. The Raft host checks again.
			response := &meta.Response{}
			c.Must(c.Network.Call(context.Background(), "meta-1", rpc.Route{Name: "meta.propose"}, request, response))
			c.Check(response.Status != meta.Status_STATUS_ANSWERED, "%s was committed", what)
		}
		c.Must(c.Append("default/file", []byte("bytes")))
	})
}

// Each role sends requests that fit their schemas and make no sense. It may harm what
// its rights let it harm, but no node may panic or end.
func TestNonsenseEndsNoNode(t *testing.T) {
	for _, name := range []string{"store-1", "repacker-1", "gateway-2"} {
		for seed := range uint64(*garbageSeeds) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
					v := newFuzzer(stealing(c, name), seed)
					for range 30 {
						v.refresh()
						for range 100 {
							v.strike()
						}
						c.Sleep(3 * time.Second)
					}
					c.Sleep(3 * time.Minute) // Reclamation, repair and repacks meet what it has left.
					_, _ = c.Inspector.Fsck(context.Background())
					for _, name := range v.names {
						v.readAnyhow(name)
					}
				})
			})
		}
	}
}

// fuzzer fills messages with numbers that are extreme, or that mean something in the cluster.
type fuzzer struct {
	attacker
	*rand.Rand
	names    []string
	numbers  []uint64
	sequence uint64
	// sound are commands that would be carried out. Spoilt a little, they get furthest.
	sound []*catalog.Command
}

func newFuzzer(t attacker, seed uint64) *fuzzer {
	v := &fuzzer{attacker: t, Rand: rand.New(rand.NewPCG(seed, 0)), names: []string{"default/a", "default/b", "default/c"}}
	v.numbers = []uint64{0, 1, 1, 2, 3, 10, 1 << 20, 1 << 30, math.MaxInt32, math.MaxUint32, math.MaxInt64, 1 << 63, math.MaxUint64, math.MaxUint64 - 9, t.holder()}
	return v
}

func pick[T any](v *fuzzer, choices []T) T { return choices[v.IntN(len(choices))] }

// refresh writes to the files, keeps the fuzzer's lease, and prepares sound commands.
func (f *fuzzer) refresh() {
	ctx := context.Background()
	f.sequence += 1 << 32
	renewal := &catalog.Renew{Lease: &catalog.Lease{Holder: f.holder(), Sequence: f.sequence}}
	renew := &catalog.Command{Kind: &catalog.Command_Renew{Renew: renewal}}
	result, err := f.Meta.Do(ctx, 1, renew)
	f.Must(err)
	renewal.Ticket = &result.Ticket
	_, err = f.Meta.Do(ctx, 1, renew)
	f.Must(err)
	const serial = math.MaxUint64
	wanted := &catalog.Slab{Kind: catalog.SlabKind_SLAB_KIND_PACK, Writer: f.holder(), Serial: serial, Copies: []*catalog.Copy{{Store: "store-1"}, {Store: "store-2"}, {Store: "store-3"}}}
	f.sound = []*catalog.Command{renew, {Kind: &catalog.Command_CreateSlab{CreateSlab: wanted}}}
	created, err := f.Meta.Do(ctx, 1, f.sound[1])
	f.Must(err)
	for _, name := range f.names {
		_ = f.Append(name, []byte("0123456789")) // The fuzzer may have spoilt the file.
		seen, err := f.Meta.Ask(ctx, 1, (&catalog.FileQuery{Target: &catalog.Target{Name: name}, Reader: f.holder(), Limit: 100, To: math.MaxInt64, Detail: true}).Query())
		if f.Must(err); len(seen.Extents) == 0 {
			continue
		}
		e, x := seen.Entry, pick(f, seen.Extents)
		chunks := []*catalog.NewChunk{{Chunk: &entry.Chunk{Slab: created.Slab.GetId(), Length: x.Length}, Serial: serial, End: x.Length + 16}}
		swap := &catalog.Swap{
			File: e.Id, From: x.Offset, To: x.End(), Digest: entry.DigestOf(e, x.End(), []*entry.Extent{x}),
			Writer: f.holder(), Chunks: chunks, Until: entry.Never, Requested: true,
		}
		change := &catalog.Change{Target: &catalog.Target{Name: name, Roster: math.MaxUint64}, Writer: f.holder(), Chunks: chunks}
		f.numbers = append(f.numbers, e.Id, x.Chunk.Slab)
		f.sound = append(f.sound,
			&catalog.Command{Kind: &catalog.Command_Swap{Swap: swap}},
			&catalog.Command{Kind: &catalog.Command_RepackReport{RepackReport: &catalog.RepackReport{File: e.Id, Round: e.Progress.Round}}},
			&catalog.Command{Kind: &catalog.Command_Change{Change: change}})
		f.beginLink(name, e.Id)
	}
}

// beginLink leaves a transaction for the fuzzer to go on with.
func (f *fuzzer) beginLink(name string, file uint64) {
	destination := pick(f, f.names)
	link := &catalog.Change{Verb: catalog.Verb_VERB_LINK, Key: f.newKey(), Target: &catalog.Target{Name: name}, Destination: destination}
	begun, err := f.Meta.Do(context.Background(), 1, &catalog.Command{Kind: &catalog.Command_Change{Change: link}})
	f.Must(err)
	id, pointer := begun.Transaction.GetId(), &catalog.Pointer{File: file, Generation: file}
	f.sound = append(f.sound,
		&catalog.Command{Kind: &catalog.Command_Lock{Lock: &catalog.Lock{Transaction: id, Name: destination}}},
		&catalog.Command{Kind: &catalog.Command_Freeze{Freeze: &catalog.Freeze{Transaction: id, Pointer: pointer}}},
		&catalog.Command{Kind: &catalog.Command_Decide{Decide: &catalog.Decide{Transaction: id, MayReplace: true, Replaced: pointer}}},
		&catalog.Command{Kind: &catalog.Command_Unlock{Unlock: &catalog.Unlock{Transaction: id, Name: destination, File: file, Displaced: file}}})
}

func (f *fuzzer) newKey() []byte { return fmt.Appendf(nil, "%0*d", catalog.KeyBytes, f.Int32()) }

func (f *fuzzer) strike() {
	switch f.IntN(5) {
	case 0:
		route := pick(f, policy.RuledRoutes())
		request := policy.NewRequest(route)
		f.fill(request.ProtoReflect(), 4)
		server := "meta-1"
		if strings.HasPrefix(route, "store.") {
			server = "store-2"
		}
		_ = f.call(server, route, request.(rpc.Message))
	case 1:
		query := &catalog.Query{}
		f.fill(query.ProtoReflect(), 4)
		_ = f.ask(query)
	case 2:
		command := &catalog.Command{}
		f.fill(command.ProtoReflect(), 4)
		_ = f.propose(command)
	default:
		command := pick(f, f.sound).CloneVT()
		if change := command.GetChange(); change != nil {
			change.Key = f.newKey()
		}
		for range 1 + f.IntN(2) {
			command.ProtoReflect().Range(func(_ protoreflect.FieldDescriptor, kind protoreflect.Value) bool {
				f.spoil(kind.Message())
				return false
			})
		}
		_ = f.propose(command)
	}
}

func (f *fuzzer) readAnyhow(name string) {
	if reader, err := f.Files.Open(context.Background(), name, files.Range{To: 1 << 20}); err == nil {
		_, _ = reader.WriteTo(io.Discard)
		reader.Close()
	}
}

// fill sets about half of a message's fields, and one of each oneof.
func (f *fuzzer) fill(m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	for _, i := range f.Perm(fields.Len()) {
		if depth > 0 && f.IntN(2) == 0 {
			f.set(m, fields.Get(i), depth)
		}
	}
}

// spoil changes one field, at any depth.
func (f *fuzzer) spoil(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	switch field := fields.Get(f.IntN(fields.Len())); {
	case field.Message() == nil || !m.Has(field) || f.IntN(4) == 0:
		m.Clear(field)
		f.set(m, field, 2)
	case field.IsList():
		f.spoil(m.Get(field).List().Get(0).Message())
	default:
		f.spoil(m.Get(field).Message())
	}
}

func (f *fuzzer) set(m protoreflect.Message, field protoreflect.FieldDescriptor, depth int) {
	switch {
	case field.IsMap():
	case field.IsList():
		for list, count := m.Mutable(field).List(), f.IntN(4); list.Len() < count; {
			list.Append(f.value(field, list.NewElement(), depth))
		}
	default:
		m.Set(field, f.value(field, m.NewField(field), depth))
	}
}

func (f *fuzzer) value(field protoreflect.FieldDescriptor, zero protoreflect.Value, depth int) protoreflect.Value {
	number := pick(f, f.numbers[:min(len(f.numbers), 15+f.IntN(2)*len(f.numbers))])
	switch zero.Interface().(type) {
	case protoreflect.Message:
		f.fill(zero.Message(), depth-1)
		return zero
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(field.Enum().Values().Get(f.IntN(field.Enum().Values().Len())).Number())
	case bool:
		return protoreflect.ValueOf(f.IntN(2) == 0)
	case string:
		return protoreflect.ValueOf(pick(f, append([]string{"", "/", "\xff", "store-1", "meta-1", "default"}, f.names...)))
	case []byte:
		return protoreflect.ValueOf(fmt.Appendf(nil, "%040d", f.Int32())[40-pick(f, []int{0, 1, catalog.KeyBytes, catalog.KeyBytes, 40}):])
	case int32:
		return protoreflect.ValueOf(int32(number))
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case int64:
		return protoreflect.ValueOf(int64(number))
	case uint64:
		return protoreflect.ValueOf(number)
	}
	return zero
}
