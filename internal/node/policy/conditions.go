package policy

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/store"
)

// maxAccountBytes keeps one node from swelling the roster, which every node holds.
const maxAccountBytes = 1024

// number is a condition on one numeric field, which is zero if it is absent.
func number(name, requirement string, holds func(c *call, value uint64) bool) condition {
	return func(message protoreflect.MessageDescriptor) check {
		field := fieldOf(message, name)
		number := field.Number()
		return func(c *call, encoded protocol.Field) error {
			if !holds(c, protocol.Find(encoded.Bytes, number).Value) {
				return fmt.Errorf("%s must be %s", field.FullName(), requirement)
			}
			return nil
		}
	}
}

func isCaller(name string) condition {
	return number(name, "the caller itself", func(c *call, id uint64) bool { return id == c.caller.ID })
}

func isCallerOrAbsent(name string) condition {
	return number(name, "the caller itself", func(c *call, id uint64) bool { return id == 0 || id == c.caller.ID })
}

// ownLease lets zero pass, as no lease has that holder.
func ownLease(name string) condition {
	return number(name, "a lease of the caller's own", func(c *call, holder uint64) bool {
		return holder == 0 || entry.HolderIsOn(holder, c.caller.ID)
	})
}

var ownRenewal = within("lease", number("holder", "a lease of the caller's own", func(c *call, holder uint64) bool {
	return entry.HolderIsOn(holder, c.caller.ID)
}))

var onlyPacksIfRepacker = number("kind", "that of a repack's output", func(c *call, kind uint64) bool {
	return c.role != repackers || kind == uint64(catalog.SlabKind_SLAB_KIND_PACK)
})

// isShard keeps what is meant for a shard away from the root group, which would misread it.
func isShard(name string) condition { return number(name, "a shard", (*call).hasShard) }

func (c *call) hasShard(shard uint64) bool {
	return shard >= 1 && shard <= uint64(c.self.Cluster.Shards)
}

// isID keeps out an id whose shard does not exist. Every node that later met it would go looking there.
func isID(name string) condition { return number(name, "an id of some shard", (*call).isID) }

func isIDOrAbsent(name string) condition {
	return number(name, "an id of some shard", func(c *call, id uint64) bool { return id == 0 || c.isID(id) })
}

func (c *call) isID(id uint64) bool { return c.hasShard(uint64(entry.ShardOf(id))) }

var watchesAFile = within("file_query", within("target", within("pointer", isID("file"))))

// within applies a condition to the message in a field.
func within(name string, inner condition) condition {
	return func(message protoreflect.MessageDescriptor) check {
		field := fieldOf(message, name)
		number, check := field.Number(), inner(field.Message())
		return func(c *call, encoded protocol.Field) error { return check(c, protocol.Find(encoded.Bytes, number)) }
	}
}

// ifPresent is within, for a message that may be absent.
func ifPresent(name string, inner condition) condition {
	return func(message protoreflect.MessageDescriptor) check {
		number, check := fieldOf(message, name).Number(), within(name, inner)(message)
		return func(c *call, encoded protocol.Field) error {
			if protocol.Find(encoded.Bytes, number).Number == 0 {
				return nil
			}
			return check(c, encoded)
		}
	}
}

// each applies the rules of their kinds to a list of commands or queries.
func each(name string, k kinds) condition {
	return func(message protoreflect.MessageDescriptor) check {
		number := fieldOf(message, name).Number()
		return func(c *call, encoded protocol.Field) error {
			for field := range protocol.Fields(encoded.Bytes) {
				if field.Number != number {
					continue
				}
				if err := k.check(c, field.Bytes); err != nil {
					return err
				}
			}
			return nil
		}
	}
}

// fewQueries bounds the work of one call by what a client sends.
func fewQueries(message protoreflect.MessageDescriptor) check {
	const mostOfAStore, mostOfOthers = 128, 16 << 10
	queries := fieldOf(message, "queries").Number()
	return func(c *call, request protocol.Field) error {
		if c.role == stores && askSchema.Elements(request.Bytes) > mostOfAStore+catalog.MaxPage {
			return errors.New("it asks about more than a page of slabs")
		}
		count := 0
		for field := range protocol.Fields(request.Bytes) {
			if field.Number != queries {
				continue
			}
			if count++; count > mostOfOthers || c.role == stores && count > mostOfAStore {
				return errors.New("it has too many queries")
			}
			if len(field.Bytes) == 0 {
				return errors.New("a query is of no kind")
			}
		}
		return nil
	}
}

// decoded is a condition on a whole message.
func decoded[V any, P interface {
	*V
	UnmarshalVTUnsafe([]byte) error
}](holds func(*call, P) error) condition {
	return func(protoreflect.MessageDescriptor) check {
		return func(c *call, encoded protocol.Field) error {
			message := P(new(V))
			if err := message.UnmarshalVTUnsafe(encoded.Bytes); err != nil {
				return err
			}
			return holds(c, message)
		}
	}
}

var (
	askSchema           = protocol.SchemaOf(&meta.AskRequest{})
	batchSchema         = protocol.SchemaOf(&catalog.Batch{})
	rosterCommandSchema = protocol.SchemaOf(&roster.Command{})
	batchDescriptor     = (&catalog.Batch{}).ProtoReflect().Descriptor()
	permittedInBatch    = each("commands", shardCommands)(batchDescriptor)
)

// permittedCommands looks at each proposal alone. Afterwards the leader merges it with
// those of other nodes, which a malformed one or a wrong count would spoil.
var permittedCommands = decoded(checkProposal)

var permittedRound = decoded(func(c *call, round *meta.ProposeAllRequest) error {
	for _, request := range round.Proposals {
		if err := checkProposal(c, request); err != nil {
			return err
		}
	}
	return nil
})

func checkProposal(c *call, request *meta.ProposeRequest) error {
	if request.Group == roster.RootGroup {
		if err := rosterCommandSchema.Check(request.Command); err != nil {
			return err
		}
		return rosterCommands.check(c, request.Command)
	}
	if err := batchSchema.Check(request.Command); err != nil {
		return err
	}
	if count := catalog.CountResults(request.Command); count != int(request.Commands) {
		return fmt.Errorf("a batch of %d commands was announced as one of %d", count, request.Commands)
	}
	return permittedInBatch(c, protocol.Field{Bytes: request.Command})
}

// ownHeartbeat lets a node speak only of itself. A meta node also relays that others are alive.
var ownHeartbeat = decoded(func(c *call, request *meta.RosterRequest) error {
	for _, id := range request.Alive {
		if c.role != metas && (id != c.caller.ID || len(request.Alive) > 1) {
			return errors.New("a heartbeat must be the caller's own")
		}
	}
	switch n := request.Node; {
	case n == nil:
		return nil
	case rpc.Identity{ID: n.Id, Name: n.Name, Role: n.Role, Serial: n.Serial, RevivedAt: n.RevivedAt} != c.caller.Identity:
		return errors.New("a heartbeat must be the caller's own")
	case n.Down || n.DrainedAt != 0 || n.Slow && c.role != metas:
		return errors.New("a heartbeat says what is not for its sender to say")
	case n.SizeVT() > maxAccountBytes:
		return fmt.Errorf("a heartbeat is longer than %d bytes", maxAccountBytes)
	}
	return nil
})

var isMember = decoded(func(c *call, n *roster.Node) error {
	if refusal := c.checkMembership(rpc.Identity{ID: n.Id, Name: n.Name, Serial: n.Serial, RevivedAt: n.RevivedAt}); refusal != nil {
		return errors.New(refusal.Message) // It is not the caller who has been removed.
	}
	return nil
})

func ownNameIfStore(protoreflect.MessageDescriptor) check {
	return func(c *call, name protocol.Field) error {
		if c.role == stores && string(name.Bytes) != c.caller.Name {
			return errors.New("a store may ask only about itself")
		}
		return nil
	}
}

func grantedIfStore(message protoreflect.MessageDescriptor) check {
	const mostBytes = 3 << 20 // A repair reads one block at a time.
	granted := decoded(func(c *call, request *store.ReadRequest) error {
		if len(request.Lengths) > 1 || len(request.Lengths) == 1 && request.Lengths[0] > mostBytes {
			return errors.New("a store may read only one block at a time")
		}
		if !c.Granted(c.caller.Name, request.Id) {
			return errors.New("a store may read only the copies that a meta node has granted it for a repair")
		}
		return nil
	})(message)
	return func(c *call, request protocol.Field) error {
		if c.role != stores {
			return nil
		}
		return granted(c, request)
	}
}
