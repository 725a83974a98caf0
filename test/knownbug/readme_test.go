package knownbug

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var issueLine = regexp.MustCompile("(?m)^- `([a-z0-9-]+)`.*$")

func TestTheReadmeAndTheMarksNameTheSameBugs(t *testing.T) {
	marks, err := Marks(os.DirFS("../.."))
	if err != nil {
		t.Fatal(err)
	}
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, found := strings.Cut(string(readme), "\n## Known issues\n")
	if !found {
		t.Fatal("README.md has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")

	listed := map[string]bool{}
	for _, match := range issueLine.FindAllStringSubmatch(section, -1) {
		line, bug := match[0], match[1]
		if listed[bug] {
			t.Errorf("README.md lists %s twice", bug)
		}
		listed[bug] = true
		if !slices.ContainsFunc(marks, func(m Mark) bool { return m.Bug == bug && strings.Contains(line, "`"+m.Test+"`") }) {
			t.Errorf("README.md lists %s, but its line names no test that is marked with it", bug)
		}
	}
	for _, mark := range marks {
		if !listed[mark.Bug] {
			t.Errorf("%s in %s is marked with %s, which README.md does not list", mark.Test, mark.Folder, mark.Bug)
		}
	}
}
