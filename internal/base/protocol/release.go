package protocol

import (
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
)

// Release names this program: by its tag if it was built from one, and otherwise
// by its newest version and its commit, as in "v0.8.0-dev+b762695".
var Release = sync.OnceValue(func() string {
	build, _ := debug.ReadBuildInfo()
	if build == nil {
		build = &debug.BuildInfo{}
	}
	return releaseOf(build)
})

func releaseOf(build *debug.BuildInfo) string {
	// What Go makes up for a commit without a tag has a hyphen, and what it says of changed sources a plus.
	if tag := build.Main.Version; strings.HasPrefix(tag, "v") && !strings.ContainsAny(tag, "-+") {
		return tag
	}
	var commit, changed string
	for _, setting := range build.Settings {
		if setting.Key == "vcs.revision" {
			commit = fmt.Sprintf("+%.7s", setting.Value)
		} else if setting == (debug.BuildSetting{Key: "vcs.modified", Value: "true"}) {
			changed = ".changed"
		}
	}
	return fmt.Sprintf("v0.%d.0-dev%s%s", Version, commit, changed)
}
