package testcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
)

// An edit changes the one match of a pattern in a source file, for one build.
type edit struct{ file, pattern, replacement string }

const versionFile = "internal/base/protocol/version.go"

// These follow the steps in CONTRIBUTING.md.
var (
	addVersion  = edit{versionFile, `(?m)^\tafterNewest$`, "\tNext\n$0"}
	nextProgram = sync.OnceValues(func() (string, error) {
		return buildEdited(addVersion, edit{versionFile, `raisingTheFormat = \[\]uint32\{`, "${0}Next, "},
			edit{"internal/base/disk/claim.go", `const FormatVersion = \d+`, "$0 + 1"})
	})
	farProgram = sync.OnceValues(func() (string, error) {
		return buildEdited(addVersion, edit{versionFile, `Oldest = \w+`, "Oldest = Next"})
	})
)

// NextProgram returns the path of the program under test, built to speak one version more, which has a new format of the folders.
func NextProgram(t testing.TB) string {
	t.Helper()
	return built(t, nextProgram)
}

// FarProgram returns one that speaks only the next version, and has the present format.
func FarProgram(t testing.TB) string {
	t.Helper()
	return built(t, farProgram)
}

func buildEdited(edits ...edit) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(buildDir, "edited-")
	if err != nil {
		return "", err
	}
	replaced := map[string]string{}
	for _, e := range edits {
		original, edited := filepath.Join(root, e.file), filepath.Join(dir, filepath.Base(e.file))
		source, err := os.ReadFile(cmp.Or(replaced[original], original))
		pattern := regexp.MustCompile(e.pattern)
		if err == nil && len(pattern.FindAll(source, -1)) != 1 {
			err = fmt.Errorf("%s must match once in %s", e.pattern, e.file)
		}
		if err := errors.Join(err, os.WriteFile(edited, pattern.ReplaceAll(source, []byte(e.replacement)), 0o600)); err != nil {
			return "", err
		}
		replaced[original] = edited
	}
	overlay, path := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "quarry")
	encoded, err := json.Marshal(map[string]any{"Replace": replaced})
	if err := errors.Join(err, os.WriteFile(overlay, encoded, 0o600)); err != nil {
		return "", err
	}
	return path, compile(path, "-overlay", overlay)
}
