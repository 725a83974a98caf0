package knownbug

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var issueLine = regexp.MustCompile("(?m)^- `([a-z0-9-]+)`.*$")

func TestTheListAndTheMarksNameTheSameBugs(t *testing.T) {
	marks, err := Marks(os.DirFS("../.."))
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}

	listed := map[string]bool{}
	for _, match := range issueLine.FindAllStringSubmatch(string(page), -1) {
		line, bug := match[0], match[1]
		if listed[bug] {
			t.Errorf("docs/known-issues.md lists %s twice", bug)
		}
		listed[bug] = true
		if !slices.ContainsFunc(marks, func(m Mark) bool { return m.Bug == bug && strings.Contains(line, "`"+m.Test+"`") }) {
			t.Errorf("docs/known-issues.md lists %s, but its line names no test that is marked with it", bug)
		}
	}
	for _, mark := range marks {
		if !listed[mark.Bug] {
			t.Errorf("%s in %s is marked with %s, which docs/known-issues.md does not list", mark.Test, mark.Folder, mark.Bug)
		}
	}
}
