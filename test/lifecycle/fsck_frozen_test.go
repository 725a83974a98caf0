package lifecycle_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// Each command tries the frozen gateway first with a chance of a half.
func TestFsckLeavesAFrozenGateway(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	cluster.File(t, "log").Append([]byte("line\n"))
	cluster.Node("gateway-1").Pause(t)
	commands := map[string][]*testcluster.Invocation{}
	for range 12 {
		for _, verb := range []string{"status", "fsck"} {
			commands[verb] = append(commands[verb], testcluster.Invoke(t, "--cluster", cluster.Dir, verb))
		}
	}
	deadline := time.Now().Add(90 * time.Second)
	for verb, runs := range commands {
		waiting := 0
		for _, run := range runs {
			if !run.EndsWithin(time.Until(deadline)) {
				waiting++
			}
		}
		if waiting > 0 {
			t.Errorf("%d of %d runs of quarry %s still wait after 90 s", waiting, len(runs), verb)
		}
	}
}
