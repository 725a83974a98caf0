package policy

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
)

// roles is a set of roles.
type roles uint8

const (
	metas roles = 1 << iota
	stores
	gateways
	repackers

	nobody   roles = 0
	writers        = gateways | repackers
	everyone       = metas | stores | gateways | repackers
)

func roleOf(caller rpc.Caller) roles {
	switch config.Role(caller.Role) {
	case config.Meta:
		return metas
	case config.Store:
		return stores
	case config.Gateway:
		return gateways
	case config.Repacker:
		return repackers
	}
	return nobody
}

// call is what a check knows besides the message.
type call struct {
	*Guard
	caller rpc.Caller
	role   roles
}

// A check says why a caller may not send a value. A message in that value is still encoded,
// and has passed its schema's check. Most checks read one field and leave the rest, so
// that the commands of an append are decoded no more often than they would be without them.
type check func(c *call, value protocol.Field) error

// A condition makes the check for a type of message, which is nil for any other value.
type condition func(protoreflect.MessageDescriptor) check

// rule says who may send something, and on which conditions.
type rule struct {
	callers    roles
	conditions []condition
}

func by(callers roles, conditions ...condition) rule { return rule{callers, conditions} }

func (r rule) compile(name string, message protoreflect.MessageDescriptor) check {
	checks := make([]check, len(r.conditions))
	for i, condition := range r.conditions {
		checks[i] = condition(message)
	}
	return func(c *call, value protocol.Field) error {
		if c.role&r.callers == 0 {
			return fmt.Errorf("a %s node has no right to %s", c.caller.Role, name)
		}
		for _, check := range checks {
			if err := check(c, value); err != nil {
				return err
			}
		}
		return nil
	}
}

// route is the rule of a call.
type route struct {
	request protoreflect.MessageDescriptor
	schema  *protocol.Schema
	check   check
	// open is set if even a node that is no member may make the call.
	open bool
	// immediate is set if the root group cannot start without the call, so that it must not wait for a roster.
	immediate bool
	// destructive is set if the call can delete, cut or replace a copy.
	destructive bool
}

func allow(request proto.Message, callers roles, conditions ...condition) route {
	message := request.ProtoReflect().Descriptor()
	return route{request: message, schema: protocol.SchemaOf(request), check: by(callers, conditions...).compile("this call", message)}
}

func (r route) evenIfExcluded() route {
	r.open = true
	return r
}

func (r route) withoutWaiting() route {
	r.immediate = true
	return r
}

func (r route) destroying() route {
	r.destructive = true
	return r
}

// kinds holds the rules of a command's or a query's fields.
type kinds struct {
	message protoreflect.MessageDescriptor
	checks  map[protowire.Number]check
}

func kindsOf(command proto.Message, rules map[string]rule) kinds {
	k := kinds{command.ProtoReflect().Descriptor(), map[protowire.Number]check{}}
	for name, rule := range rules {
		field := fieldOf(k.message, name)
		k.checks[field.Number()] = rule.compile(string(field.FullName()), field.Message())
	}
	return k
}

func (k kinds) check(c *call, encoded []byte) error {
	for field := range protocol.Fields(encoded) {
		check := k.checks[field.Number]
		if check == nil {
			return lacksRule(string(k.message.Fields().ByNumber(field.Number).FullName()))
		}
		if err := check(c, field); err != nil {
			return err
		}
	}
	return nil
}

func lacksRule(name string) error {
	return fmt.Errorf("%s has no rule, so nobody may use it: say who may in internal/node/policy/rules.go", name)
}

// fieldOf stops the program at its start if a rule names a field that does not exist.
func fieldOf(message protoreflect.MessageDescriptor, name string) protoreflect.FieldDescriptor {
	field := message.Fields().ByName(protoreflect.Name(name))
	if field == nil {
		panic(fmt.Sprintf("internal/node/policy/rules.go names the field %q, which %s does not have", name, message.FullName()))
	}
	return field
}
