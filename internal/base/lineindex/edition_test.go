package lineindex

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/logline"
)

// The file has indexes that release c42108a5 has built, each of one line.
func TestNoEditionRulesOutWhatALineIsNowReadAs(t *testing.T) {
	stored, err := os.ReadFile("testdata/first_edition.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	values := []string{"plain", "first\nsecond", "error <nil>", "a\tdeep", "plain", "plain", "plain", "plain"}
	for i, text := range bytes.Split(bytes.TrimSpace(stored), []byte("\n")) {
		var old struct {
			Line         string
			Index, Lines []byte
		}
		oldLines := new(entry.ChunkLines)
		if json.Unmarshal(text, &old) != nil || oldLines.UnmarshalVT(old.Lines) != nil {
			t.Fatalf("sample %d is damaged", i)
		}
		at, found := logline.NewRecordReader(logline.Field{Name: "want", Value: values[i]}).Read([]byte(old.Line))
		if !found || at/1e9 != 1709640007 {
			t.Fatalf("%s is of %d, and has its field: %t", old.Line, at, found)
		}
		if index, lines := build(0, []byte(old.Line+"\n"), nil, 1<<20, [KeyBytes]byte{}); !bytes.Equal(index, old.Index) || !lines.EqualVT(oldLines) {
			t.Errorf("the first edition of %s is not what the release has built", old.Line)
		}
		index, lines := Build([]byte(old.Line+"\n"), nil, 1<<20, [KeyBytes]byte{})
		for lines, index := range map[*entry.ChunkLines][]byte{oldLines: old.Index, lines: index} {
			need, absent := NeedOfValue(values[i]), NeedOfValue("absent")
			need.Times, absent.Times = true, true
			table, err := ask(index, lines, need)
			if z, all := table.Bands[0], TimesOf(lines); err != nil || z.RuledOut || at < max(z.First, all.First) || at > min(z.Last, all.Last) {
				t.Errorf("edition %d has %+v and %+v for %s: %v", lines.Edition, z, all, old.Line, err)
			}
			if table, _ = ask(index, lines, absent); (i == 0 || lines.Edition == Edition) && (!table.Bands[0].RuledOut || table.Bands[0].Times != TimesAt(at)) {
				t.Errorf("edition %d says only %+v of %s", lines.Edition, table.Bands[0], old.Line)
			}
			if bytes := NewProbe(lines, need).Bytes(); int64(bytes) > MostProbeBytes(lines, need) {
				t.Errorf("a probe has %d bytes, and not at most %d", bytes, MostProbeBytes(lines, need))
			}
		}
	}
}
