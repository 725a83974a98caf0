package knownbug

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// A Mark is one call of Open.
type Mark struct {
	Bug, Test string
	// Folder is that of the test's package, from the root of the module.
	Folder string
}

var (
	anyMark     = regexp.MustCompile(`(?m)^\s*knownbug\.Open\(`)
	leadingMark = regexp.MustCompile(`(?m)^func (Test\w+)\(t \*testing\.T\) \{\n\tknownbug\.Open\(t, "([a-z0-9-]+)"\)`)
)

// Marks finds the marks in the tests of a module. One that is not the first statement of a test is an error,
// because nothing would ever run that test.
func Marks(module fs.FS) (marks []Mark, err error) {
	tests := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, file)
		if err != nil {
			return err
		}
		found := leadingMark.FindAllSubmatch(source, -1)
		if len(found) != len(anyMark.FindAll(source, -1)) {
			return fmt.Errorf("%s: a mark must be the first statement of a top-level test, and spell out its bug", file)
		}
		for _, match := range found {
			marks = append(marks, Mark{Bug: string(match[2]), Test: string(match[1]), Folder: path.Dir(file)})
		}
		return nil
	}
	// The tests on real processes come first, since they take longest.
	for _, folder := range []string{"test", "client", "cmd", "internal"} {
		if err := fs.WalkDir(module, folder, tests); err != nil {
			return nil, err
		}
	}
	return marks, nil
}
