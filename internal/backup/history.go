package backup

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/backup/store"
)

// id names a pack or an index by when it was written. Ids sort by that time.
type id string

const (
	idTime = "20060102T150405.000Z"
	idForm = `\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{12}`
	// noParent is the parent of an index that needs no other.
	noParent = "none"
)

var (
	wholeID       = regexp.MustCompile(`^` + idForm + `$`)
	leadingID     = regexp.MustCompile(`^` + idForm)
	indexNameForm = regexp.MustCompile(`^(` + idForm + `)_(point|step|base)_(` + idForm + `|` + noParent + `)\.(\d)$`)
)

// newID sorts behind another, whatever the clock says.
func (a *Archive) newID(after id) id {
	moment := a.now()
	if least := after.time().Add(time.Millisecond); moment.Before(least) {
		moment = least
	}
	return id(moment.UTC().Format(idTime) + "-" + randomHex())
}

func (i id) valid() bool { return wholeID.MatchString(string(i)) }

// time is zero unless the text begins with an id.
func (i id) time() time.Time {
	text, _, _ := strings.Cut(string(i), "-")
	moment, _ := time.Parse(idTime, text)
	return moment
}

type kind string

const (
	// A step saves the progress of a round, and a point ends it.
	stepKind  kind = "step"
	pointKind kind = "point"
	// A base has all that the index of the same id adds up to with its ancestors.
	baseKind kind = "base"
	// A summary is a base without pieces, and has one copy. See resume.go.
	summaryKind kind = "summary"
)

// indexName has the parent too, so that a listing shows the whole history.
type indexName struct {
	id   id
	kind kind
	// parent is empty if there is none.
	parent id
}

func (n indexName) object(copyNumber int) string {
	if n.kind == summaryKind {
		return summaryFolder + "/" + string(n.id)
	} else if n.parent == "" {
		n.parent = noParent
	}
	return fmt.Sprintf("%s/%s_%s_%s.%d", indexFolder, n.id, n.kind, n.parent, copyNumber)
}

func (n indexName) copies() int {
	if n.kind == summaryKind {
		return 1
	}
	return indexCopies
}

// history is a tree of indexes. It forks where two backups ran at once.
type history struct {
	indexes, bases map[id]indexName
	// copies has a bit for the number of each copy that was listed.
	copies map[indexName]uint
	// ids is sorted.
	ids []id
	// prunedBefore is the highest mark that a prune has left. Older indexes may go at any moment.
	prunedBefore id
}

// readHistory lists the indexes between two looks that find the same mark. So it has the bases and all else that
// came before that mark, and any index which it misses for a prune is older than that.
func (a *Archive) readHistory(ctx context.Context) (*history, error) {
	mark, err := a.readMark(ctx)
	for err == nil {
		h := &history{indexes: map[id]indexName{}, bases: map[id]indexName{}, copies: map[indexName]uint{}, prunedBefore: mark}
		if err = a.listIndexes(ctx, h); err != nil {
			break
		} else if mark, err = a.readMark(ctx); err == nil && mark == h.prunedBefore {
			return h, a.addMissingBases(ctx, h)
		}
	}
	return nil, err
}

// A listing may show an object that came while it ran, and miss one that came before that. So listIndexes repeats it while a parent is missing.
func (a *Archive) listIndexes(ctx context.Context, h *history) error {
	for range 2 {
		objects, err := a.store.List(ctx, indexFolder)
		if err != nil {
			return err
		}
		for _, object := range objects {
			h.add(object)
		}
		if h.ids = slices.Sorted(maps.Keys(h.indexes)); !slices.ContainsFunc(h.ids, h.lacksParent) {
			break
		}
	}
	return nil
}

// addMissingBases has a base that is lost count as damaged. Its index would otherwise pass for one that came too late for the prune.
// A mark vouches for the base of its own id, and for those that it lists.
func (a *Archive) addMissingBases(ctx context.Context, h *history) error {
	if h.prunedBefore == "" || !slices.ContainsFunc(h.ids, h.lacksParent) {
		return nil
	}
	listed, err := a.store.Get(ctx, prunedFolder+"/"+string(h.prunedBefore), 0, store.Whole)
	if err != nil && !isDamage(err) {
		return err
	}
	for _, i := range append(strings.Fields(string(listed)), string(h.prunedBefore)) {
		if chain, missing := h.ancestry(id(i)); len(chain) > 0 && missing != "" {
			h.bases[id(i)] = indexName{id: id(i), kind: baseKind}
		}
	}
	return nil
}

func (h *history) add(object string) {
	parts := indexNameForm.FindStringSubmatch(object)
	if parts == nil {
		return
	}
	name := indexName{id(parts[1]), kind(parts[2]), id(strings.TrimPrefix(parts[3], noParent))}
	h.copies[name] |= 1 << (parts[4][0] - '0')
	switch _, known := h.indexes[name.id]; {
	case name.parent >= name.id:
	case name.kind != baseKind:
		h.indexes[name.id] = name
	case !known:
		h.indexes[name.id] = name // Until its own index is met, if that is not lost.
		fallthrough
	default:
		h.bases[name.id] = name
	}
}

func (a *Archive) readMark(ctx context.Context) (highest id, _ error) {
	marks, err := a.store.List(ctx, prunedFolder)
	for _, mark := range marks {
		if id(mark).valid() {
			highest = max(highest, id(mark))
		}
	}
	return highest, err
}

// needed returns what must be read of an index that exists: its base if it has one.
func (h *history) needed(i id) indexName {
	if base, ok := h.bases[i]; ok {
		return base
	}
	return h.indexes[i]
}

func (h *history) lacksParent(i id) bool {
	parent := h.needed(i).parent
	_, there := h.indexes[parent]
	return parent != "" && !there
}

// ancestry returns what adds up to an index, oldest first. If an ancestor is missing, it begins behind that one.
func (h *history) ancestry(i id) (chain []indexName, missing id) {
	for i != "" {
		if _, there := h.indexes[i]; !there {
			missing = i
			break
		}
		chain = append(chain, h.needed(i))
		i = h.needed(i).parent
	}
	slices.Reverse(chain)
	return chain, missing
}

// sound reports whether a backup may go on from an index: nothing that it needs is missing, or may be pruned.
func (h *history) sound(i id) bool {
	chain, missing := h.ancestry(i)
	return missing == "" && chain[0].id >= h.prunedBefore
}

// kept returns the indexes that no prune has given up, oldest first. It leaves out those that a backup
// was adding to a pruned one: that backup has noticed, or was killed, and in neither case reported success.
func (h *history) kept() (kept []id) {
	void := map[id]bool{}
	for _, i := range h.ids {
		parent := h.needed(i).parent
		if void[i] = void[parent] || h.lacksParent(i) && parent < h.prunedBefore; !void[i] && i >= h.prunedBefore {
			kept = append(kept, i)
		}
	}
	return kept
}

func (h *history) points() []id {
	return slices.DeleteFunc(h.kept(), func(i id) bool { return h.indexes[i].kind == stepKind })
}

// closure returns some indexes and all that they need, oldest first.
func (h *history) closure(ids []id) []id {
	needed := map[id]bool{}
	for _, i := range ids {
		for ; !needed[i]; i = h.needed(i).parent {
			if _, there := h.indexes[i]; !there {
				break
			}
			needed[i] = true
		}
	}
	return slices.Sorted(maps.Keys(needed))
}
