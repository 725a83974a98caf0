package mirror_test

import (
	"errors"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/mirror"
	"fernhill.example/quarry/test/testcluster"
)

func TestAFoldersMarkerIsNoFileOfTheSource(t *testing.T) {
	p := begin(t)
	p.Delete = true
	p.writeAll(p.here(), "kept")
	p.there().write("empty/", nil)
	if _, err := p.try(mirror.PlanDownload); !errors.Is(err, mirror.ErrEmptySource) {
		t.Fatalf("got %v", err)
	}
}

func TestNamesThatOnlyResembleADraftAreUsersFiles(t *testing.T) {
	p := begin(t)
	p.writeAll(p.here(), ".quarry-partial-notes")
	p.sync(mirror.PlanUpload, results{".quarry-partial-notes": mirror.Created})
	p.sync(mirror.PlanDownload, results{})
	p.want(p.here(), ".quarry-partial-notes", []byte(".quarry-partial-notes"))
}

func TestReplacingALinkedFileHarmsNoNeighbour(t *testing.T) {
	p := begin(t)
	p.writeAll(p.there(), "notes notes.quarry-partial")
	_, err := p.file("notes").Link(t.Context(), p.file("kept"))
	p.must(err)
	p.here().write("notes", []byte("new"))
	p.sync(mirror.PlanUpload, results{"notes": mirror.Replaced})
	p.want(p.there(), "notes.quarry-partial", []byte("notes.quarry-partial"))
}

func TestEqualSizeAndTimeProveNothing(t *testing.T) {
	p := begin(t)
	moment := time.Unix(1e9, 0)
	p.here().write("page", []byte("2"))
	p.must(os.Chtimes(p.path("page"), moment, moment))
	p.there().write("page", []byte("1"))
	_, err := p.file("page").SetMtime(t.Context(), moment)
	p.must(err)
	p.sync(mirror.PlanUpload, results{"page": mirror.Replaced})
}

// racing changes something between the plan and its run.
func (p *pair) racing(plan planner, change func()) (results, error) {
	made, err := plan(p.Context(), p.Job)
	p.must(err)
	change()
	got := results{}
	return got, made.Run(p.Context(), got)
}

func TestALinkMadeJustBeforeAWriteKeepsItsContent(t *testing.T) {
	for name, test := range map[string]struct{ method, content string }{
		"put": {http.MethodPut, "other"}, "append": {http.MethodPost, "old and more"}, "retime": {http.MethodPost, "old"},
	} {
		t.Run(name, func(t *testing.T) {
			p := begin(t)
			p.there().write("report", []byte("old"))
			p.here().write("report", []byte(test.content))
			p.once(test.method, func() { _, _ = p.file("report").Link(t.Context(), p.file("kept")) })
			p.sync(mirror.PlanUpload, results{"report": mirror.Replaced})
			p.want(p.there(), "report", []byte(test.content))
			p.want(p.there(), "kept", []byte("old"))
		})
	}
}

func TestAFreeNameThatBecomesALinkIsNotWrittenThrough(t *testing.T) {
	p := begin(t)
	p.writeAll(p.there(), "kept")
	long := strings.Repeat(strings.Repeat("x", 198)+"/", 5) + "y" // Its key is too long for any suffix.
	p.here().write(long, head)
	_, err := p.racing(mirror.PlanUpload, func() { _, _ = p.file("kept").Link(t.Context(), p.file(long)) })
	p.must(err)
	p.want(p.there(), long, head)
	p.want(p.there(), "kept", []byte("kept"))
}

func TestAFileWrittenDuringTheRunIsNotDeleted(t *testing.T) {
	bothWays(t, func(p *pair, plan planner, source, target side) {
		p.Delete = true
		p.writeAll(source, "any")
		p.writeAll(target, "extra")
		if got, err := p.racing(plan, func() { target.extend("extra", tail) }); err != nil || got["extra"] != mirror.Failed {
			p.Fatalf("got %v and %v", got, err)
		}
		p.want(target, "extra", []byte("extra"), tail)
	})
}

func TestADownloadReplacesOnlyWhatItsScanSaw(t *testing.T) {
	p := begin(t)
	p.Delete = true
	p.writeAll(p.there(), "picture.jpg")
	p.there().write("edited", head)
	p.writeAll(p.here(), "PICTURE.JPG edited")
	got, err := p.racing(mirror.PlanDownload, func() {
		p.must(os.Link(p.path("PICTURE.JPG"), p.path("picture.jpg"))) // So it looks on a disk that ignores case.
		p.here().extend("edited", tail)
	})
	if !errors.Is(err, mirror.ErrNotDeleted) || !maps.Equal(got, results{"picture.jpg": mirror.Failed, "edited": mirror.Failed}) {
		t.Fatalf("got %v and %v", got, err)
	}
	p.want(p.here(), "PICTURE.JPG", []byte("PICTURE.JPG"))
	p.want(p.here(), "edited", []byte("edited"), tail)
}

func TestAFileWhoseEndIsRewrittenAsItGrowsIsStoredWhole(t *testing.T) {
	p := begin(t)
	later := slices.Concat(head[:mib-5], tail)
	p.here().write("archive", head)
	plan, err := mirror.PlanUpload(t.Context(), p.Job)
	p.must(err)
	p.must(plan.Run(t.Context(), changer{results{}, sync.OnceFunc(func() { p.here().write("archive", later) })}))
	p.want(p.there(), "archive", later)
}

func TestAStoreThroughAMappingIsNotMissed(t *testing.T) {
	p := begin(t)
	p.here().write("journal", []byte("--"))
	file, err := os.OpenFile(p.path("journal"), os.O_RDWR, 0)
	p.must(err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	p.must(errors.Join(err, file.Close()))
	mapped[0] = 'a'
	p.sync(mirror.PlanUpload, results{"journal": mirror.Created})
	mapped[1] = 'b'
	p.must(unix.Munmap(mapped))
	p.sync(mirror.PlanUpload, results{"journal": mirror.Replaced})
	p.want(p.there(), "journal", []byte("ab"))
}

func TestATimeAfter2262IsKept(t *testing.T) {
	p := begin(t)
	p.writeAll(p.here(), "clip")
	moment := unix.Timespec{Sec: time.Date(2300, 6, 1, 0, 0, 0, 0, time.UTC).Unix()}
	p.must(unix.UtimesNano(p.path("clip"), []unix.Timespec{moment, moment}))
	before, err := os.Stat(p.path("clip"))
	p.must(err)
	p.sync(mirror.PlanUpload, results{"clip": mirror.Created})
	p.Folder = t.TempDir()
	p.sync(mirror.PlanDownload, results{"clip": mirror.Created})
	p.sync(mirror.PlanDownload, results{})
	after, err := os.Stat(p.path("clip"))
	if p.must(err); !after.ModTime().Equal(before.ModTime()) {
		t.Fatalf("%v has become %v", before.ModTime(), after.ModTime())
	}
}

func TestAnUploadNamesTheDraftsThatItLeavesOut(t *testing.T) {
	p := begin(t)
	draft := ".quarry-partial-" + strings.Repeat("0", 32)
	p.writeAll(p.here(), draft)
	p.sync(mirror.PlanUpload, results{draft: mirror.LeftOut})
}

func TestAnUploadReplacesALogThatKeepsGrowing(t *testing.T) {
	p := begin(t)
	p.writeAll(p.there(), "log")
	p.here().write("log", []byte("good"))
	p.before = func(*http.Request) error { p.there().extend("log", tail); return nil }
	p.sync(mirror.PlanUpload, results{"log": mirror.Replaced})
	p.want(p.there(), "log", []byte("good"), tail) // That was appended before the file was read back.
}

func TestAnUploadWorksThroughAGatewayThatLacksItsConditions(t *testing.T) {
	p := begin(t)
	p.writeAll(p.there(), "grown retimed rewritten linked")
	_, err := p.file("linked").Link(t.Context(), p.file("kept"))
	p.must(err)
	p.writeAll(p.here(), "grown retimed")
	for _, name := range []string{"grown", "rewritten", "linked"} {
		p.here().extend(name, tail)
	}
	p.before = func(r *http.Request) error {
		if r.Header.Get("Quarry-If-Only-Name")+r.Header.Get("Quarry-If-Destination-Match") != "" {
			return errors.New("unknown header")
		}
		return nil
	}
	p.sync(mirror.PlanUpload, results{"grown": mirror.Extended, "retimed": mirror.Retimed, "rewritten": mirror.Replaced, "linked": mirror.Replaced})
	p.want(p.there(), "kept", []byte("linked"))
}

func TestAnUploadGoesOnWhenTheAnswerToARefusedWriteIsLost(t *testing.T) {
	p := begin(t)
	p.writeAll(p.there(), "linked")
	_, err := p.file("linked").Link(t.Context(), p.file("kept"))
	p.must(err)
	p.here().write("linked", tail)
	p.here().write("raced", make([]byte, 1<<20))
	p.before = func(r *http.Request) error {
		if _, err := p.there().read("raced"); err != nil && r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/raced") {
			p.writeAll(p.there(), "raced")
		}
		return nil
	}
	p.wire = new(testcluster.LosingRefusals).RoundTrip
	p.sync(mirror.PlanUpload, results{"linked": mirror.Replaced, "raced": mirror.Replaced})
	p.want(p.there(), "linked", tail)
	p.want(p.there(), "kept", []byte("linked"))
}
