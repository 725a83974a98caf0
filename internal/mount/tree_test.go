package mount

import (
	"testing"
	"time"
)

func TestAFolderThatTheKernelHasForgottenIsDroppedUnlessItWasJustLookedUp(t *testing.T) {
	root := rootOf(&Mount{ctx: t.Context()})
	for name, age := range map[string]time.Duration{"old": time.Hour, "new": 0} {
		inner := root.innerFolder(name, folderState{witnesses: []witness{{id: "7"}}})
		inner.given = inner.given.Add(-age)
		inner.OnForget()
		if known, _ := root.knownFolder(name); (known == nil) != (age > 0) {
			t.Errorf("the %s one is dropped: %t", name, known == nil)
		}
	}
}
