package policy_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/node/policy"
)

const listingPath = "../../base/protocol/messages.txt"

var (
	record = flag.Bool("record", false, "write "+listingPath+", if the protocol's version has been raised")
	amend  = flag.Bool("amend", false, "write it even if not, because this version was never released")
)

// The listing has a line for each call, field and enum value, so its history shows what each version changed.
func TestTheProtocolChangesOnlyWithItsVersion(t *testing.T) {
	content, err := os.ReadFile(listingPath)
	if err != nil {
		t.Fatal(err)
	}
	recorded, current := strings.Split(strings.TrimSpace(string(content)), "\n"), describeProtocol()
	var recordedVersion int
	if _, err := fmt.Sscanf(recorded[0], "version %d", &recordedVersion); err != nil {
		t.Fatal(err)
	}
	switch {
	case slices.Equal(recorded, current):
	case *amend, *record && protocol.Version > recordedVersion:
		if err := os.WriteFile(listingPath, []byte(strings.Join(current, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	default:
		t.Errorf("What nodes say to each other has changed:\n%s%s"+
			"Add a version as CONTRIBUTING.md says, and run \"make protocol\". If version %d has never been released, \"make protocol-amend\" will do instead.",
			onlyIn(recorded, current, "-"), onlyIn(current, recorded, "+"), recordedVersion)
	}
}

func onlyIn(lines, others []string, mark string) (text string) {
	for _, line := range lines {
		if !slices.Contains(others, line) {
			text += mark + " " + line + "\n"
		}
	}
	return text
}

func describeProtocol() (lines []string) {
	for _, route := range policy.RuledRoutes() {
		lines = append(lines, fmt.Sprint("call ", route, " ", policy.NewRequest(route).ProtoReflect().Descriptor().FullName()))
	}
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		if strings.HasPrefix(string(file.Package()), "quarry.") {
			lines = append(lines, describeTypes(file.Messages(), file.Enums())...)
		}
		return true
	})
	slices.Sort(lines)
	return slices.Insert(lines, 0, fmt.Sprint("version ", protocol.Version))
}

func describeTypes(messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) (lines []string) {
	for i := range messages.Len() {
		message := messages.Get(i)
		for j := range message.Fields().Len() {
			lines = append(lines, describeField(message.Fields().Get(j)))
		}
		lines = append(lines, describeTypes(message.Messages(), message.Enums())...)
	}
	for i := range enums.Len() {
		for j := range enums.Get(i).Values().Len() {
			value := enums.Get(i).Values().Get(j)
			lines = append(lines, fmt.Sprint(enums.Get(i).FullName(), " ", value.Name(), " = ", value.Number()))
		}
	}
	return lines
}

func describeField(field protoreflect.FieldDescriptor) string {
	kind := field.Kind().String()
	if field.Message() != nil {
		kind = string(field.Message().FullName())
	} else if field.Enum() != nil {
		kind = string(field.Enum().FullName())
	}
	if field.Cardinality() == protoreflect.Repeated {
		kind = "repeated " + kind
	} else if oneof := field.ContainingOneof(); oneof != nil {
		kind += " in " + string(oneof.Name())
	}
	return fmt.Sprint(field.FullName(), " = ", field.Number(), ": ", kind)
}
