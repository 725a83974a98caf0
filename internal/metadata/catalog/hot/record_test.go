package hot

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"fernhill.example/quarry/internal/base/entry"
)

func plainEntry(id uint64) *entry.Entry {
	return &entry.Entry{Id: id, Links: []*entry.Link{{Name: "b/f"}}, Progress: &entry.Progress{StagedExtents: 1}, Writes: &entry.Arrivals{}}
}

func setToSomething(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	if field.IsList() {
		list := m.Mutable(field).List()
		list.Append(list.NewElement())
		return
	}
	if field.Kind() == protoreflect.MessageKind {
		m.Mutable(field)
		return
	}
	switch field.Default().Interface().(type) {
	case bool:
		m.Set(field, protoreflect.ValueOf(true))
	case string:
		m.Set(field, protoreflect.ValueOf("other"))
	case []byte:
		m.Set(field, protoreflect.ValueOf([]byte("other")))
	case protoreflect.EnumNumber:
		m.Set(field, protoreflect.ValueOfEnum(1))
	case int32:
		m.Set(field, protoreflect.ValueOf(int32(-1<<31)))
	case uint32:
		m.Set(field, protoreflect.ValueOf(uint32(1<<32-1)))
	case int64:
		m.Set(field, protoreflect.ValueOf(int64(-1<<63)))
	default:
		m.Set(field, protoreflect.ValueOf(uint64(1<<64-1)))
	}
}

// If this fails for a new field, add that to a record or to its rare fields, or keep such files cold in fits.
func TestNoFieldOfAnEntryIsLostInARecord(t *testing.T) {
	parts := []func(*entry.Entry) protoreflect.Message{
		func(e *entry.Entry) protoreflect.Message { return e.ProtoReflect() },
		func(e *entry.Entry) protoreflect.Message { return e.Links[0].ProtoReflect() },
		func(e *entry.Entry) protoreflect.Message { return e.Progress.ProtoReflect() },
		func(e *entry.Entry) protoreflect.Message { return e.Writes.ProtoReflect() },
	}
	var r record
	var memory opened
	for _, part := range parts {
		for i, fields := 0, part(plainEntry(1)).Descriptor().Fields(); i < fields.Len(); i++ {
			e := plainEntry(1)
			if setToSomething(part(e), fields.Get(i)); !fits(e) {
				continue
			}
			if r.take(e); !r.open(&memory).EqualVT(e) {
				t.Errorf("with %s set, %v has become %v", fields.Get(i).FullName(), e, r.open(&memory))
			}
		}
	}
}
