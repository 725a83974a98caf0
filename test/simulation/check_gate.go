package simulation

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
)

// firstNewField is where the numbers of the newest version's fields begin.
const firstNewField = 100 * protocol.Version

// gatekeeper holds that no call or answer has a field of the newest version while an old program may be running. The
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
	if !ok || g.cluster.mayBeUpgraded || len(g.cluster.old()) == 0 {
		return
	}
	if proposal, ok := sent.(*meta.ProposeRequest); ok {
		g.checkCommand(route, proposal)
	}
	if err := protorange.Range(message.ProtoReflect(), func(values protopath.Values) error {
		if field := values.Path.Index(-1).FieldDescriptor(); field != nil && field.Number() >= firstNewField {
			return fmt.Errorf("%s has passed the gate: it is in %s before the upgrade has finished", field.FullName(), route.Name)
		}
		return nil
	}); err != nil {
		g.cluster.world.Fail(err)
	}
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
