package policy

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// RuledRoutes returns the names of the calls that have a rule.
func RuledRoutes() []string { return slices.Sorted(maps.Keys(routes)) }

// UnruledKinds returns the commands and queries that have none.
func UnruledKinds() (names []string) {
	for _, k := range []kinds{shardCommands, shardQueries, rosterCommands} {
		for i := range k.message.Fields().Len() {
			if field := k.message.Fields().Get(i); k.checks[field.Number()] == nil {
				names = append(names, string(field.FullName()))
			}
		}
	}
	return names
}

// NewRequest returns an empty request of a call.
func NewRequest(route string) proto.Message {
	requestType, err := protoregistry.GlobalTypes.FindMessageByName(routes[route].request.FullName())
	if err != nil {
		panic(err)
	}
	return requestType.New().Interface()
}
