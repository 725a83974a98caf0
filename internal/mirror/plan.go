package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/localtree"
)

const maxKeyBytes = 1024

// ErrEmptySource refuses to delete all of a target, as a mistyped prefix or a missing mount would.
var ErrEmptySource = errors.New("the source has no files, so all of the target would be deleted")

var (
	errSpecial       = errors.New("it is a symbolic link, a device, a pipe or a socket")
	errNoKey         = fmt.Errorf("a key is UTF-8 of at most %d bytes", maxKeyBytes)
	errFileAndFolder = errors.New("its name is that of both a file and a folder")
)

type direction int

const (
	up direction = iota
	down
)

type action int

const (
	// copyFile sends what the target lacks. If that has a file already, only a comparison can tell how much.
	copyFile action = iota
	makeFolder
	deleteFile
	deleteFolder
)

type step struct {
	action action
	path   string
	// here and there are what the plan has found in the folder and in the cluster, if anything.
	here  *localtree.Stamp
	there *client.Entry
	// fileID is all that a removal keeps of what it has listed.
	fileID string
}

// Plan is all that a job would do.
type Plan struct {
	// Sources counts the source's files, and Unchanged those that need no step.
	Sources, Unchanged int64
	// Listed counts the keys of a download, also those that become no file.
	Listed int64
	// Bytes is about how many are to be written.
	Bytes int64

	job    Job
	way    direction
	ledger *ledger
	// problems are known without trying.
	problems []Outcome
	partials []string
	// clearing deletes what is in the way of the copies, and deletions the rest. That is withheld if any of the source is unknown.
	clearing, copies, deletions []step
	withheld                    bool
}

// Steps counts the paths that the plan acts on.
func (p *Plan) Steps() int64 { return int64(len(p.clearing) + len(p.copies) + len(p.deletions)) }

// survey reads both sides at once.
func survey(ctx context.Context, job Job, way direction) (p *Plan, s *scan, entries []*client.Entry, _ error) {
	p = &Plan{job: job, way: way}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		entries, err = job.list(ctx)
		return err
	})
	group.Go(func() (err error) {
		p.ledger = readLedger(job.Ledger)
		if s, err = scanFolder(ctx, job.Folder); way == down && errors.Is(err, fs.ErrNotExist) {
			s, err = new(scan), nil
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, nil, nil, err
	}
	p.ledger.forgetAllBut(s)
	p.withheld = job.Delete && s.incomplete
	return p, s, entries, nil
}

// PlanUpload makes the prefix like the folder.
func PlanUpload(ctx context.Context, job Job) (*Plan, error) {
	p, s, entries, err := survey(ctx, job, up)
	if err != nil {
		return nil, err
	}
	listed := make(map[string]*client.Entry, len(entries))
	for _, entry := range entries {
		listed[entry.Key] = entry
	}
	for _, name := range slices.Sorted(maps.Keys(s.found)) {
		switch found := s.found[name]; {
		case found.kind == unreadable:
			p.problem(name, Failed, found.err)
		case found.kind == special:
			p.problem(name, LeftOut, errSpecial)
		case found.kind == folder:
		case copying.IsDraft(name):
			p.problem(name, LeftOut, copying.ErrReserved)
		case !utf8.ValidString(name) || len(job.Prefix)+len(name) > maxKeyBytes:
			p.problem(name, LeftOut, errNoKey)
		default:
			p.copy(name, found, listed[name])
		}
	}
	for _, entry := range entries {
		if job.Delete && !p.withheld {
			p.deleteIfMissing(entry, s)
		}
	}
	return p, p.checkSource()
}

// deleteIfMissing spares what the folder could not have, and what a symbolic link may lead to.
func (p *Plan) deleteIfMissing(entry *client.Entry, s *scan) {
	name, isMarker := pathOf(entry)
	if isMarker && (name == "" || s.found[name].kind == folder) {
		return
	}
	leftBehind := copying.IsDraft(name) && !copying.IsLocalDraft(path.Base(name)) // An upload that was killed has done so.
	if err := localtree.Check(name); err != nil && !leftBehind {
		p.problem(entry.Key, LeftOut, fmt.Errorf("it was not deleted, as no folder could have it: %w", err))
	} else if at, found := s.nonFolder(name); found != special && (at != name || isMarker) {
		p.deletions = append(p.deletions, step{action: deleteFile, path: entry.Key, there: entry})
	}
}

// pathOf also tells the empty file by which S3's tools show a folder.
func pathOf(entry *client.Entry) (name string, isMarker bool) {
	if entry.Size == 0 && entry.Key != "/" && (entry.Key == "" || strings.HasSuffix(entry.Key, "/")) {
		return strings.TrimSuffix(entry.Key, "/"), true
	}
	return entry.Key, false
}

// PlanDownload makes the folder like the prefix.
func PlanDownload(ctx context.Context, job Job) (*Plan, error) {
	p, s, entries, err := survey(ctx, job, down)
	if err != nil {
		return nil, err
	}
	p.Listed = int64(len(entries))
	files, folders := make(map[string]bool, len(entries)), map[string]bool{".": true}
	entries = slices.DeleteFunc(entries, func(entry *client.Entry) bool {
		name, isMarker := pathOf(entry)
		if err := localtree.Check(name); err != nil {
			if !isMarker || name != "" {
				p.problem(entry.Key, LeftOut, err)
			}
			return true
		}
		if !isMarker {
			files[name], name = true, path.Dir(name)
		}
		for ; !folders[name]; name = path.Dir(name) {
			folders[name] = true
		}
		return false
	})
	mayClear := job.Delete && !p.withheld
	for _, entry := range entries {
		name, isMarker := pathOf(entry)
		switch at, found := s.nonFolder(name); {
		case found == unreadable: // It is named below.
		case found == special:
			p.problem(entry.Key, LeftOut, fmt.Errorf("%q is in the way: %w", at, errSpecial))
		case found == regular && at == name && !isMarker:
			p.copy(name, s.found[name], entry)
		case !isMarker && folders[name], found == regular && files[at]:
			p.problem(entry.Key, LeftOut, errFileAndFolder)
		case !mayClear && (found == regular || !isMarker && s.found[name].kind == folder):
			p.problem(entry.Key, LeftOut, fmt.Errorf("%q is in the way, as a file where a folder must be or the other way round", cmp.Or(at, name)))
		case !isMarker:
			p.copy(name, local{}, entry)
		case s.found[name].kind != folder:
			p.copies = append(p.copies, step{action: makeFolder, path: entry.Key})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.found)) {
		switch found := s.found[name]; {
		case found.kind == unreadable:
			p.problem(name, Failed, found.err)
		case found.kind == partial:
			p.partials = append(p.partials, name)
		case mayClear && found.kind == regular && !files[name]:
			p.deleteLocal(step{action: deleteFile, path: name, here: &found.stamp}, files, folders)
		case mayClear && found.kind == folder && !folders[name]:
			p.deleteLocal(step{action: deleteFolder, path: name}, files, folders)
		}
	}
	return p, p.checkSource()
}

// deleteLocal puts a deletion before the copies if one of those needs its place.
func (p *Plan) deleteLocal(deletion step, files, folders map[string]bool) {
	inTheWay := folders[deletion.path]
	for name := deletion.path; !folders[name]; name = path.Dir(name) {
		inTheWay = inTheWay || files[name]
	}
	if inTheWay {
		p.clearing = append(p.clearing, deletion)
	} else {
		p.deletions = append(p.deletions, deletion)
	}
}

func (p *Plan) problem(name string, result Result, err error) {
	p.problems = append(p.problems, Outcome{Path: name, Result: result, Err: causeOf(err)})
}

func (p *Plan) copy(name string, found local, there *client.Entry) {
	p.Sources++
	next, hereSize, thereSize := step{path: name, there: there}, found.stamp.Size, int64(0)
	if found.kind == regular {
		next.here = &found.stamp
	}
	if there != nil {
		thereSize = there.Size
	}
	source, target := hereSize, thereSize
	if p.way == down {
		source, target = thereSize, hereSize
	}
	if next.here != nil && there != nil && p.job.Existing != Rewrite {
		if p.job.Existing == Keep || p.ledger.vouches(name, found.stamp, there) {
			p.Unchanged++
			return
		} else if source > target {
			source -= target
		}
	}
	p.copies, p.Bytes = append(p.copies, next), p.Bytes+source
}

func (p *Plan) checkSource() error {
	if p.Sources == 0 && slices.ContainsFunc(slices.Concat(p.clearing, p.deletions), func(s step) bool { return s.action == deleteFile }) {
		return ErrEmptySource
	}
	return nil
}

// causeOf leaves out the path, which an outcome has already.
func causeOf(err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return failure.Err
	}
	return err
}
