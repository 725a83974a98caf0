package files_test

import (
	"bytes"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func (f *datedFile) writeIntoTheGap(offset int) {
	f.Sleep(3 * time.Second)
	f.write(catalog.Verb_VERB_OVERWRITE, offset, []byte("later\n"))
	f.checkEachSecond("after a write into the gap")
	f.Check(bytes.Equal(f.Read(datedLog), f.content), "the content has changed")
}

func TestAWriteIntoARepackedGapAtTheEndGetsItsOwnTime(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * time.Second} {
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			f := &datedFile{Cluster: c}
			f.write(catalog.Verb_VERB_APPEND, 0, []byte("one\n"))
			c.Sleep(pause)
			f.write(catalog.Verb_VERB_OVERWRITE, 100_000, []byte("trailer\n"))
			f.repack()
			f.write(catalog.Verb_VERB_TRUNCATE, 90_000, nil)
			f.writeIntoTheGap(4)
		})
	}
}

func TestACopyOntoItselfKeepsTheTimesBeforeAGapAtTheEnd(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		f := &datedFile{Cluster: c}
		f.appendOver(3, []byte("line\n"))
		f.write(catalog.Verb_VERB_TRUNCATE, 5000, nil)
		id, err := c.Files.BeginUpload(t.Context(), datedLog, "", nil, entry.Tier_TIER_HOT)
		c.Must(err)
		_, err = c.Files.PutPart(t.Context(), files.Request{Name: datedLog, Body: bytes.NewReader(f.content), Length: 5000}, id, 1)
		c.Must(err)
		whole := &catalog.Assembly{Parts: []*catalog.ChosenPart{{Number: 1}}, CopyOf: c.Stat(datedLog).File, Verbatim: true}
		_, err = c.Files.CompleteUpload(t.Context(), files.Request{Name: datedLog}, id, whole)
		c.Must(err)
		f.checkEachSecond("after the copy")
		f.writeIntoTheGap(15)
	})
}

func TestAWriteIntoARestoredGapAtTheEndGetsItsOwnTime(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		f := &datedFile{Cluster: c}
		f.write(catalog.Verb_VERB_APPEND, 0, []byte("line\n"))
		then := c.Stat(datedLog).ModifiedAt
		f.write(catalog.Verb_VERB_TRUNCATE, 5000, nil)
		gap := timeindex.Between(4995, then, then)
		gap.Hole = true
		_, err := c.Files.Change(t.Context(), &files.Request{
			Verb: catalog.Verb_VERB_PUT, Name: datedLog, Body: bytes.NewReader(f.content), Length: 5000,
			Past: &entry.Past{CreatedAt: then, ModifiedAt: then}, Times: timeindex.Of(timeindex.Between(5, then, then), gap),
		})
		c.Must(err)
		f.writeIntoTheGap(5)
	})
}

func TestAPeriodDoesNotBeginWithARestoredGapThatWasRepacked(t *testing.T) {
	for _, length := range []int{50, 20 << 20} { // The second fills chunks of its own.
		rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
			f := &datedFile{Cluster: c}
			f.write(catalog.Verb_VERB_PUT, 0, []byte{})
			f.write(catalog.Verb_VERB_OVERWRITE, length, []byte("line\n"))
			then := c.Stat(datedLog).ModifiedAt
			gap := timeindex.Between(int64(length), then, then)
			gap.Hole = true
			_, err := c.Files.Change(t.Context(), &files.Request{
				Verb: catalog.Verb_VERB_PUT, Name: datedLog, Body: bytes.NewReader(f.content), Length: int64(len(f.content)),
				Past: &entry.Past{CreatedAt: then, ModifiedAt: then}, Times: timeindex.Of(gap, timeindex.Between(5, then, then)),
			})
			c.Must(err)
			f.checkEachSecond("after the restore")
			f.repack()
			f.checkEachSecond("after the repack")
		})
	}
}
