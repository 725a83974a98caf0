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

func TestConcurrentAppendsLandWholeEachInItsOwnVersion(t *testing.T) {
	file, other := begin(t)
	record := func(index int) []byte {
		if index%100 == 0 {
			return testcluster.Content(fmt.Sprint(index), 2*mib)
		}
		return testcluster.Content(fmt.Sprint(index), 1+index*7%900)
	}
	answers := make([]testcluster.Answer, 600)
	testcluster.Concurrently(t, 40, len(answers), func(index int) (err error) {
		answers[index], err = []testcluster.File{file, other}[index%2].Once(t.Context(), "POST", "?append", record(index))
		return err
	})
	order := make([]int, len(answers))
	for index, answer := range answers {
		answer.Want(t, 200).WantSame(t, answers[0], "Quarry-File-Id")
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int {
		return int(answers[a].Int(t, "Quarry-Offset") - answers[b].Int(t, "Quarry-Offset"))
	})
	var content []byte
	var version int64
	for _, index := range order {
		answer := answers[index]
		wantHeader(t, answer, "Quarry-Offset", fmt.Sprint(len(content)))
		content = append(content, record(index)...)
		wantHeader(t, answer, "Quarry-Size", fmt.Sprint(len(content)))
		if answer.Int(t, "Quarry-Version") <= version {
			t.Fatalf("version %d lies behind version %d", answer.Int(t, "Quarry-Version"), version)
		}
		version = answer.Int(t, "Quarry-Version")
	}
	file.WantContent(content)
}

func TestReadsNeverMixVersions(t *testing.T) {
	file, other := begin(t)
	const size = 3 * mib
	file.Put(make([]byte, size))
	testcluster.Concurrently(t, 4, 80, func(index int) error {
		content := bytes.Repeat([]byte{byte(index)}, size)
		var answer testcluster.Answer
		var err error
		switch index % 4 {
		case 0:
			answer, err = file.Once(t.Context(), "PUT", "", content)
		case 1:
			answer, err = file.Once(t.Context(), "PATCH", "?offset=0", content)
		default:
			answer, err = other.Gateway.Persist(t.Context(), "GET", other.Path(), nil)
			if err == nil && (len(answer.Body) != size || bytes.Count(answer.Body, answer.Body[:1]) != size) {
				return fmt.Errorf("read %d bytes that are not of one version", len(answer.Body))
			}
		}
		return errors.Join(err, statusAmong(answer, 200))
	})
}

func TestOneOfManyConditionalWritesWins(t *testing.T) {
	file, other := begin(t)
	race := func(method, query, condition string) {
		t.Helper()
		var winners atomic.Int32
		testcluster.Concurrently(t, 16, 16, func(index int) error {
			answer, err := []testcluster.File{file, other}[index%2].Once(t.Context(), method, query, tenBytes, condition)
			if answer.Status == 200 {
				winners.Add(1)
			}
			return errors.Join(err, statusAmong(answer, 200, 412))
		})
		if winners.Load() != 1 {
			t.Fatalf("%d writes passed %s", winners.Load(), condition)
		}
	}
	race("PUT", "", "If-None-Match: *")
	race("POST", "?append", "Quarry-If-Size: 10")
	race("PATCH", "?offset=20", "If-Match: "+file.Head().Header.Get("ETag"))
	file.WantContent(bytes.Repeat(tenBytes, 3))
}

func statusAmong(answer testcluster.Answer, allowed ...int) error {
	if !slices.Contains(allowed, answer.Status) {
		return fmt.Errorf("%v, want a status among %v", answer, allowed)
	}
	return nil
}
