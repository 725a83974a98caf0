package api_test

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func wantLinks(file testcluster.File, want int) {
	file.T.Helper()
	if got := file.Layout().Links; got != want {
		file.T.Fatalf("%s has %d links, want %d", file.Key, got, want)
	}
}

func TestLinksShareOneFileUntilTheLastGoes(t *testing.T) {
	file, other := begin(t)
	first := file.Put(nil)
	previous := file
	for name := range spread {
		previous.Post("?link="+file.Beside(name).Argument()).WantSame(t, first, "Quarry-File-Id")
		previous = other.Beside(name)
		previous.Append(tenBytes)
	}
	wantLinks(file, spread+1)
	file.Delete()
	for name := range spread {
		link := file.Beside(name)
		link.WantContent(bytes.Repeat(tenBytes, spread)).WantSame(t, first, "Quarry-File-Id")
		wantLinks(link, spread-name)
		link.Delete()
		link.WantMissing()
	}
}

func TestLinkRefusesATakenName(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	for name := range spread {
		taken := file.Beside(name)
		taken.Put([]byte("mine"))
		file.Do("POST", "?link="+taken.Argument(), nil).WantError(t, 409, "exists")
		taken.WantContent([]byte("mine"))
	}
	file.Do("POST", "?link="+file.Argument(), nil).WantError(t, 409, "exists")
	wantUntouched(file, before)
}

func TestNameOfAnExpiredFileIsFree(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes)
	var last testcluster.Answer
	for name := range spread {
		last = file.Beside(name).Put(nil, "Quarry-TTL: 1")
	}
	awaitExpiry(t, last)
	for name := 0; name < spread; name += 2 {
		file.Post("?link=" + file.Beside(name).Argument())
		file.Beside(name).Post("?rename="+file.Beside(name+1).Argument(), "If-None-Match: *")
		file.Beside(name + 1).WantContent(tenBytes)
	}
}

func TestFormerNameIsANewFile(t *testing.T) {
	file, other := begin(t)
	file.Put(tenBytes)
	for name := range spread {
		link := other.Beside(name)
		file.Post("?link=" + link.Argument())
		link.WantContent(tenBytes) // lets the other gateway remember where the name led
		file.Beside(name).Delete()
		wantHeader(t, link.Append([]byte("new")), "Quarry-Offset", "0")
	}
	file.WantContent(tenBytes)
}

func TestOneOfManyLinksToANameWins(t *testing.T) {
	file, other := begin(t)
	for name := range spread {
		file.Beside(name).Put(tenBytes)
	}
	var winners atomic.Int32
	testcluster.Concurrently(t, spread, spread, func(name int) error {
		answer, err := []testcluster.File{file, other}[name%2].Beside(name).Once(t.Context(), "POST", "?link="+file.Argument(), nil)
		if answer.Status == 200 {
			winners.Add(1)
		}
		return errors.Join(err, statusAmong(answer, 200, 409))
	})
	links := 0
	for name := range spread {
		links += file.Beside(name).Layout().Links
	}
	if winners.Load() != 1 || links != spread+1 {
		t.Fatalf("%d winners and %d links, want 1 and %d", winners.Load(), links, spread+1)
	}
}
