package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var (
	crash = regexp.MustCompile(`(?m)^(?:panic|fatal error): .*`)
	// The output does not tell a failure from a line that was only logged.
	message = regexp.MustCompile(`(?m)^ +(\w+\.go:\d+: .*)`)
)

// judge tells in one line what became of a test, from its verbose output and the way its process ended.
func judge(output string, exit error) (string, error) {
	switch {
	case !strings.Contains(output, "=== RUN"):
		return "", errors.Join(fmt.Errorf("the test did not start:\n%s", output), exit)
	case exit != nil:
		return "still there: " + firstFailure(output, exit), nil
	case strings.Contains(output, "--- SKIP"):
		return "could not be tried: " + firstFailure(output, errors.New("it was skipped")), nil
	default:
		return "did not show this time; if it is fixed, remove its mark", nil
	}
}

func firstFailure(output string, otherwise error) string {
	if match := message.FindStringSubmatch(output); match != nil {
		return fmt.Sprintf("%.300s", match[1])
	}
	if line := crash.FindString(output); line != "" {
		return fmt.Sprintf("%.300s", line)
	}
	return otherwise.Error()
}
