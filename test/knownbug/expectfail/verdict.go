package main

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"
	"strings"
)

var (
	crash   = regexp.MustCompile(`(?m)^(?:panic|fatal error): .*`)
	message = regexp.MustCompile(`(?m)^ +((\w+\.go):(\d+): .*)`)
)

// judge tells in one line what became of a test, from its verbose output and the way its process ended.
func judge(sources fs.FS, output string, exit error) (string, error) {
	switch {
	case !strings.Contains(output, "=== RUN"):
		return "", errors.Join(fmt.Errorf("the test did not start:\n%s", output), exit)
	case exit != nil:
		return "still there: " + firstFailure(sources, output, exit), nil
	case strings.Contains(output, "--- SKIP"):
		return "could not be tried: " + firstFailure(sources, output, errors.New("it was skipped")), nil
	default:
		return "did not show this time; if it is fixed, remove its mark", nil
	}
}

func firstFailure(sources fs.FS, output string, otherwise error) string {
	messages := message.FindAllStringSubmatch(output, -1)
	for _, match := range messages {
		if !onlyLogs(sources, match[2], match[3]) {
			return fmt.Sprintf("%.300s", match[1])
		}
	}
	if line := crash.FindString(output); line != "" {
		return fmt.Sprintf("%.300s", line)
	}
	if len(messages) > 0 {
		return fmt.Sprintf("%.300s", messages[0][1])
	}
	return otherwise.Error()
}

// onlyLogs looks at a line of the test, because the output does not tell a failure from what was merely logged.
func onlyLogs(sources fs.FS, file, number string) bool {
	source, _ := fs.ReadFile(sources, file) // It may be another package's.
	lines := strings.Split(string(source), "\n")
	line, err := strconv.Atoi(number)
	return err == nil && 0 < line && line <= len(lines) && strings.Contains(lines[line-1], "t.Log")
}
