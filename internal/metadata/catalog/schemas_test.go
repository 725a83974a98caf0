package catalog

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"fernhill.example/quarry/internal/base/rpc"
)

func TestADepartureOfALaterReleaseIsNotTakenFromASnapshot(t *testing.T) {
	key, known := departureSpace.key(1), rpc.Marshal(&Departure{Name: "b/log"})
	if err := CheckRecord(key, known); err != nil {
		t.Fatal(err)
	}
	if CheckRecord(key, protowire.AppendVarint(protowire.AppendTag(known, 99999, protowire.VarintType), 1)) == nil {
		t.Error("a field that this program does not know has passed")
	}
}
