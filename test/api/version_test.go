package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestEachAnswerDescribesTheVersionThatItMade(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, other := begin(t)
		before := file.Put(tenBytes)
		after := w.send(file).Want(t, w.status)
		switch w.name {
		case "delete":
			return
		case "rename":
			other = other.Beside("-other")
		default:
			if after.Int(t, "Quarry-Version") <= before.Int(t, "Quarry-Version") {
				t.Errorf("version %d after %d", after.Int(t, "Quarry-Version"), before.Int(t, "Quarry-Version"))
			}
		}
		after.WantSame(t, before, "Quarry-File-Id")
		other.Head().WantSameVersion(t, after)
		other.Must("GET", "?layout", nil).WantSameVersion(t, after)
		switch {
		case w.changesContent():
			wantChanged(t, after, before, "ETag")
		case w.name == "link" || w.name == "rename": // rename_time_test.go has their times.
			after.WantSame(t, before, "ETag")
		default:
			after.WantSame(t, before, "ETag", "Last-Modified")
		}
	})
}

func TestHeadersAreWellFormed(t *testing.T) {
	file, _ := begin(t)
	start := time.Now()
	put := file.Put(tenBytes)
	if tag := put.Header.Get("ETag"); len(tag) < 3 || !strings.HasPrefix(tag, `"`) || !strings.HasSuffix(tag, `"`) {
		t.Errorf("ETag %s is not a strong tag", tag)
	}
	modified, err := http.ParseTime(put.Header.Get("Last-Modified"))
	if err != nil || modified.Before(start.Add(-2*time.Second)) || modified.After(time.Now()) {
		t.Errorf("Last-Modified %v (%v) for a write begun at %v", modified, err, start)
	}
	wantHeader(t, put, "Quarry-Expires-At", "")
	head := file.Head().WantBody(t, nil)
	wantHeader(t, head, "Content-Length", "10")
	wantHeader(t, head, "Quarry-Extents", "1")
}

func TestLastModifiedFollowsTheContent(t *testing.T) {
	file, _ := begin(t)
	first := file.Put(tenBytes)
	awaitTime(time.Now().Add(1100 * time.Millisecond)) // the header counts whole seconds
	file.Post("?expiry", "Quarry-TTL: 3600").WantSame(t, first, "Last-Modified")
	wantChanged(t, file.Append(tenBytes), first, "Last-Modified")
}

func TestTagOfADeletedFileDoesNotMatchItsSuccessor(t *testing.T) {
	file, _ := begin(t)
	first := file.Put([]byte("one"))
	file.Delete()
	wantChanged(t, file.Put([]byte("two")), first, "ETag")
}

func TestTierBelongsToTheFile(t *testing.T) {
	file, _ := begin(t)
	link := file.Beside("-link")
	file.Put(tenBytes)
	file.Post("?link=" + link.Argument())
	for _, tier := range []string{"cold", "hot"} {
		file.Post("?tier=" + tier)
		if got := string(link.Layout().Tier); got != tier {
			t.Fatalf("tier %q, want %q", got, tier)
		}
		link.WantContent(tenBytes)
	}
}

// awaitTime is for promises that are about the clock itself.
func awaitTime(moment time.Time) { time.Sleep(time.Until(moment)) }

func awaitExpiry(t *testing.T, answer testcluster.Answer) { awaitTime(answer.Expiry(t)) }
