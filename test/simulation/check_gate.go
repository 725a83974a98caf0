package simulation

import (
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// releasedProtocol is protocol/messages.txt as the last release had it.
//
//go:embed testdata/released_protocol.txt
var releasedProtocol string

// released has the fields of that release by their full names, and its enums' values behind the enum's name and a space.
var released = sync.OnceValue(func() map[string]bool {
	names := map[string]bool{}
	for line := range strings.Lines(releasedProtocol) {
		name, _, _ := strings.Cut(line, " = ")
		names[name] = true
	}
	return names
})

func isNew(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
	if number, isEnum := value.Interface().(protoreflect.EnumNumber); isEnum && field != nil && field.Enum() != nil {
		if known := field.Enum().Values().ByNumber(number); known != nil && !released()[string(field.Enum().FullName())+" "+string(known.Name())] {
			return true
		}
	}
	return field != nil && !released()[string(field.FullName())]
}

// gatekeeper holds that no call or answer has a field of the newest version while an old program may be running, or come back. The
// simulation's old programs are this one under another number, so they would not refuse it as the real ones do.
type gatekeeper struct {
	rpc.Network
	cluster *cluster
}

func (g gatekeeper) Call(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	g.check(route, request)
	err := g.Network.Call(ctx, address, route, request, response)
	if err == nil {
		g.check(route, response)
	}
	return err
}

func (g gatekeeper) check(route rpc.Route, sent rpc.Message) {
	message, ok := sent.(protoreflect.ProtoMessage)
	if !ok || g.cluster.mayBeUpgraded {
		return
	}
	if proposal, ok := sent.(*meta.ProposeRequest); ok {
		g.checkCommand(route, proposal)
	}
	g.cluster.refuseNew(message, route.Name)
}

func (c *cluster) refuseNew(message protoreflect.ProtoMessage, where string) {
	if err := protorange.Range(message.ProtoReflect(), func(values protopath.Values) error {
		last := values.Index(-1)
		if isNew(last.Step.FieldDescriptor(), last.Value) {
			return fmt.Errorf("%v has passed the gate: it is in %s before the upgrade has finished", values.Path, where)
		}
		return nil
	}); err != nil {
		c.world.Fail(err)
	}
}

// checkStored holds the same of what the replicas have stored. A state machine can write a new field that nobody has sent.
func (c *cluster) checkStored() {
	for _, m := range c.with(config.Meta) {
		m.state.Scan([]byte{'s'}, []byte{'s' + 1}, func(key, value []byte) bool {
			group, state := binary.BigEndian.Uint32(key[1:]), &raftgroup.State{}
			c.checkRecord(state, value)
			m.keysOf(group, state.Slot).Scan(nil, []byte{0xff}, func(key, value []byte) bool {
				name, messages := meta.MessagesIn(group, key, value)
				for _, stored := range messages {
					kind, _ := protoregistry.GlobalTypes.FindMessageByName(name) // Its package is linked in.
					c.checkRecord(kind.New().Interface(), stored)
				}
				return true
			})
			return true
		})
	}
}

func (c *cluster) checkRecord(record proto.Message, stored []byte) {
	if err := record.(rpc.Message).UnmarshalVTUnsafe(stored); err != nil {
		c.world.Fail(err)
	}
	c.refuseNew(record, "a replica's records")
	c.record.exercised["check: records before the finish"]++
}

// checkCommand looks into what is meant for the log, which a proposal carries as bytes.
func (g gatekeeper) checkCommand(route rpc.Route, proposal *meta.ProposeRequest) {
	var command rpc.Message = &catalog.Batch{}
	if proposal.Group == roster.RootGroup {
		command = &roster.Command{}
	}
	if err := command.UnmarshalVTUnsafe(proposal.Command); err != nil {
		g.cluster.world.Fail(err)
	}
	g.check(route, command)
}
