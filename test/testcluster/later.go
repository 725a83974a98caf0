package testcluster

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
)

var farProgram = sync.OnceValues(buildFar)

// FarProgram returns the path of the program under test, built to speak only a version that does not exist yet.
func FarProgram(t testing.TB) string {
	t.Helper()
	return built(t, farProgram)
}

// buildFar follows the steps in CONTRIBUTING.md.
func buildFar() (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(buildDir, "edited-")
	if err != nil {
		return "", err
	}
	original, edited := filepath.Join(root, "internal/base/protocol/version.go"), filepath.Join(dir, "version.go")
	source, err := os.ReadFile(original)
	source = regexp.MustCompile(`(?m)^\tafterNewest$`).ReplaceAll(source, []byte("\tNext\n$0"))
	source = regexp.MustCompile(`Oldest = \w+`).ReplaceAll(source, []byte("Oldest = Next"))
	if err := errors.Join(err, os.WriteFile(edited, source, 0o600)); err != nil {
		return "", err
	}
	overlay, path := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "quarry")
	encoded, err := json.Marshal(map[string]any{"Replace": map[string]string{original: edited}})
	if err := errors.Join(err, os.WriteFile(overlay, encoded, 0o600)); err != nil {
		return "", err
	}
	return path, compile(path, "-overlay", overlay)
}
