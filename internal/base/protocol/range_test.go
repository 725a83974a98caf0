package protocol

import (
	"fmt"
	"runtime/debug"
	"testing"
)

func TestARangeOfOneVersionTravelsAsItsNumber(t *testing.T) {
	if got := Unpack(7); got != (Range{7, 7}) {
		t.Errorf("7 is %v", got)
	}
	if sent := (Range{8, 11}); Unpack(sent.Pack()) != sent {
		t.Errorf("%v arrives as %v", sent, Unpack(sent.Pack()))
	}
}

func TestAProgramIsNamedByItsTagOrItsCommit(t *testing.T) {
	commit, changed := debug.BuildSetting{Key: "vcs.revision", Value: "b762695512345"}, debug.BuildSetting{Key: "vcs.modified", Value: "true"}
	dev := fmt.Sprintf("v0.%d.0-dev", Version)
	for want, build := range map[string]debug.BuildInfo{
		"v1.2.0":                 {Main: debug.Module{Version: "v1.2.0"}, Settings: []debug.BuildSetting{commit}},
		dev + "+b762695":         {Main: debug.Module{Version: "v0.0.0-20270108120000-b76269551234"}, Settings: []debug.BuildSetting{commit}},
		dev + "+b762695.changed": {Main: debug.Module{Version: "v1.2.0+dirty"}, Settings: []debug.BuildSetting{commit, changed}},
		dev:                      {Main: debug.Module{Version: "(devel)"}},
	} {
		if got := releaseOf(&build); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
