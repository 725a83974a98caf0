package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestRenameKeepsTheFile(t *testing.T) {
	file, other := begin(t)
	first := file.Put(tenBytes, anHour)
	current := file
	for name := range spread {
		next := other.Beside(name)
		current.Post("?rename=" + next.Argument())
		current.WantMissing()
		next.WantContent(tenBytes).WantSame(t, first, "Quarry-File-Id", "ETag", "Quarry-Expires-At")
		wantLinks(next, 1)
		current = next
	}
	current.Post("?rename=" + file.Argument())
	file.WantContent(tenBytes)
}

func TestRenameReplacesUnlessToldNotTo(t *testing.T) {
	base, _ := begin(t)
	for name := range spread {
		source, target, survivor := base.Beside(name), base.Beside(name).Beside("-target"), base.Beside(name).Beside("-link")
		before := source.Put(tenBytes)
		target.Put([]byte("old"))
		target.Post("?link=" + survivor.Argument())

		source.Do("POST", "?rename="+target.Argument(), nil, "If-None-Match: *").WantError(t, 412, "precondition_failed")
		wantUntouched(source, before)
		target.WantContent([]byte("old"))

		source.Post("?rename=" + target.Argument())
		target.WantContent(tenBytes).WantSame(t, before, "Quarry-File-Id")
		survivor.WantContent([]byte("old"))
		wantLinks(survivor, 1)
		target.Post("?rename="+source.Argument(), "If-None-Match: *")
	}
}

func TestRenameOntoTheSameFileLosesNothing(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes)
	file.Post("?rename=" + file.Argument())
	file.WantContent(tenBytes)
	for name := range spread {
		file.Post("?link=" + file.Beside(name).Argument())
		file.Beside(name).Post("?rename=" + file.Argument())
		file.Beside(name).WantMissing()
		file.WantContent(tenBytes)
		wantLinks(file, 1)
	}
}

// In either order, the two renames leave one file, under the name that it began with.
func TestCrossingRenames(t *testing.T) {
	base, other := begin(t)
	for round := range 2 * spread {
		pair := []testcluster.File{base.Beside(fmt.Sprint("-a", round)), other.Beside(fmt.Sprint("-b", round))}
		for _, file := range pair {
			file.Put([]byte(file.Key))
		}
		testcluster.Concurrently(t, 2, 2, func(index int) error {
			answer, err := pair[index].Once(t.Context(), "POST", "?rename="+pair[1-index].Argument(), nil)
			return errors.Join(err, statusAmong(answer, 200))
		})
		if pair[0].Do("HEAD", "", nil).Status == 404 {
			slices.Reverse(pair)
		}
		pair[0].WantContent([]byte(pair[0].Key))
		wantLinks(pair[0], 1)
		pair[1].WantMissing()
	}
}

func TestOneOfManyRenamesOfANameWins(t *testing.T) {
	file, other := begin(t)
	file.Put(tenBytes)
	answers := make([]testcluster.Answer, spread)
	testcluster.Concurrently(t, spread, spread, func(name int) (err error) {
		answers[name], err = []testcluster.File{file, other}[name%2].Once(t.Context(), "POST", "?rename="+file.Beside(name).Argument(), nil)
		return err
	})
	winners := 0
	for name, answer := range answers {
		if answer.Status == 200 {
			winners++
			file.Beside(name).WantContent(tenBytes)
		} else {
			answer.WantError(t, 404, "not_found")
			file.Beside(name).WantMissing()
		}
	}
	if winners != 1 {
		t.Fatalf("%d renames won", winners)
	}
}

func TestReplacedNameIsNeverMissing(t *testing.T) {
	file, other := begin(t)
	file.Put(tenBytes)
	testcluster.Concurrently(t, 4, 4*40, func(index int) error {
		if index%4 != 0 {
			answer, err := other.Gateway.Persist(t.Context(), "GET", other.Path(), nil)
			return errors.Join(err, statusAmong(answer, 200))
		}
		_, putErr := file.Beside(index).AppendOnce(t.Context(), tenBytes)
		answer, err := file.Beside(index).Once(t.Context(), "POST", "?rename="+file.Argument(), nil)
		return errors.Join(putErr, err, statusAmong(answer, 200))
	})
}

func TestRotatingALogUnderAppendsKeepsEachRecordOnce(t *testing.T) {
	log, other := begin(t)
	const writers, recordsEach, rotations = 8, 60, 20
	var appended atomic.Int32
	testcluster.Concurrently(t, writers+1, writers+1, func(writer int) error {
		if writer == writers {
			for rotation := range rotations {
				answer, err := log.Once(t.Context(), "POST", "?rename="+log.Beside(rotation).Argument(), nil)
				if err = errors.Join(err, statusAmong(answer, 200, 404)); err != nil {
					return err
				}
			}
			return nil
		}
		for range recordsEach {
			record := fmt.Appendf(nil, "<%d>", appended.Add(1))
			if _, err := []testcluster.File{log, other}[writer%2].AppendOnce(t.Context(), record); err != nil {
				return err
			}
		}
		return nil
	})
	log.Do("POST", "?rename="+log.Beside(rotations).Argument(), nil)
	var all []byte
	for rotation := range rotations + 1 {
		if answer := log.Beside(rotation).Do("GET", "", nil); answer.Status == 200 {
			all = append(all, answer.Body...)
		}
	}
	for record := 1; record <= writers*recordsEach; record++ {
		if count := bytes.Count(all, fmt.Appendf(nil, "<%d>", record)); count != 1 {
			t.Errorf("record %d is there %d times", record, count)
		}
	}
}
