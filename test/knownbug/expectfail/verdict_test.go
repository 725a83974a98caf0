package main

import (
	"errors"
	"strings"
	"testing"
	"testing/fstest"
)

func TestEachEndOfATestHasItsVerdict(t *testing.T) {
	const began = "=== RUN   TestA\n"
	sources := fstest.MapFS{"a_test.go": {Data: []byte(`t.Log("so far so good")`)}}
	killed := errors.New("signal: killed")
	for _, c := range []struct {
		output string
		exit   error
		want   string
	}{
		{began + "    a_test.go:1: so far so good\n    a_test.go:7: lost\n    a_test.go:9: more\n--- FAIL: TestA\n", killed, "still there: a_test.go:7: lost"},
		{began + "panic: test timed out after 4m0s\n", killed, "still there: panic: test timed out"},
		{began, killed, "still there: signal: killed"},
		{began + "    a_test.go:7: no port\n--- SKIP: TestA\n", nil, "could not be tried: a_test.go:7: no port"},
		{began + "--- PASS: TestA\n", nil, "did not show"},
	} {
		if got, err := judge(sources, c.output, c.exit); err != nil || !strings.HasPrefix(got, c.want) {
			t.Errorf("%q: got %q and %v, want %q", c.output, got, err, c.want)
		}
	}
	if verdict, err := judge(sources, "testing: warning: no tests to run\nPASS\n", nil); err == nil {
		t.Errorf("a test that never ran got the verdict %q", verdict)
	}
}
