package knownbug

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

var issueLine = regexp.MustCompile("(?m)^- `([a-z0-9-]+)`:")

func TestTheListAndTheMarksNameTheSameBugs(t *testing.T) {
	marks, err := Marks(os.DirFS("../.."))
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, name := range []string{"README.md", "test/README.md"} {
		page, err := os.ReadFile("../../" + name)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range issueLine.FindAllStringSubmatch(string(page), -1) {
			bug := match[1]
			if listed[bug] {
				t.Errorf("%s is listed twice", bug)
			}
			listed[bug] = true
			if !slices.ContainsFunc(marks, func(m Mark) bool { return m.Bug == bug }) {
				t.Errorf("%s lists %s, but no test is marked with it", name, bug)
			}
		}
	}
	for _, mark := range marks {
		if !listed[mark.Bug] {
			t.Errorf("%s in %s is marked with %s, which neither README.md nor test/README.md lists", mark.Test, mark.Folder, mark.Bug)
		}
	}
}
