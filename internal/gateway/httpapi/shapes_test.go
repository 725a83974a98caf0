package httpapi

import (
	"encoding"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/maintenance/members"
)

// The client imports nothing of the server's, so its types are written a second time.
func TestTheClientKnowsEveryFieldThatIsSent(t *testing.T) {
	for _, pair := range [][2]any{
		{inspect.Status{}, client.Status{}}, {inspect.Fsck{}, client.FsckReport{}},
		{members.Membership{}, client.Membership{}}, {extentJSON{}, client.Extent{}},
	} {
		sent, known := shape("", reflect.TypeOf(pair[0])), shape("", reflect.TypeOf(pair[1]))
		for _, field := range slices.Sorted(maps.Keys(sent)) {
			if !known[field] {
				t.Errorf("%T lacks %s", pair[1], field)
			}
		}
		for _, field := range slices.Sorted(maps.Keys(known)) {
			if !sent[field] {
				t.Errorf("%T has %s, which is never sent", pair[1], field)
			}
		}
	}
}

// shape returns the path and the kind of each value in a type's JSON.
func shape(path string, of reflect.Type) map[string]bool {
	switch kind := of.Kind(); {
	case kind == reflect.Pointer:
		return shape(path, of.Elem())
	case kind == reflect.Slice || kind == reflect.Map:
		return shape(path+"["+kind.String()+"]", of.Elem())
	case of.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return map[string]bool{path + " string": true}
	case kind != reflect.Struct:
		return map[string]bool{path + " " + kind.String(): true}
	}
	all := map[string]bool{}
	for field := range of.Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			maps.Copy(all, shape(path+"."+name, field.Type))
		}
	}
	return all
}
