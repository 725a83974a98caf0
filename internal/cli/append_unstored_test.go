package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRunsThatShareAnUnstoredFileKeepTheirLinesApart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unstored")
	run := func() *unstoredFile {
		file, err := openUnstored(path, func() bool { return true })
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		file.keepLinesApart()
		return file
	}
	add := func(file *unstoredFile, text string) {
		t.Helper()
		if err := file.add([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	first, second := run(), run()
	add(first, "a\tlong ")
	if second.add([]byte("b\ttoo soon\n")) == nil {
		t.Error("a run did not wait for the end of another's line")
	}
	add(first, "line\n")
	add(second, "b\thalf")
	second.Close()
	add(first, "a\twhole\n")
	if got, _ := os.ReadFile(path); string(got) != "a\tlong line\nb\thalf\na\twhole\n" {
		t.Errorf("the file holds %q", got)
	}
}
