package inventory

import (
	"testing"

	"fernhill.example/quarry/internal/storage/store"
)

func TestNoOldOrSingleCopyDecidesASlabsLength(t *testing.T) {
	running := func(size int64) *store.CopyInfo {
		return &store.CopyInfo{Present: true, Uninterrupted: true, SizeBytes: size}
	}
	restarted := func(size int64) *store.CopyInfo { return &store.CopyInfo{Present: true, SizeBytes: size} }
	const unknown = -1
	for name, test := range map[string]struct {
		infos []*store.CopyInfo
		want  int64
	}{
		"an append was under way": {[]*store.CopyInfo{running(9), running(5), running(7)}, 7},
		"one is dead":             {[]*store.CopyInfo{nil, running(5), running(7)}, 7},
		"one is old":              {[]*store.CopyInfo{restarted(1), running(5), running(5)}, 5},
		"all may be old":          {[]*store.CopyInfo{restarted(5), restarted(5), restarted(5)}, unknown},
		"one confirms":            {[]*store.CopyInfo{nil, restarted(5), running(5)}, 5},
		"one contradicts":         {[]*store.CopyInfo{restarted(9), restarted(5), running(5)}, unknown},
		"two may be old":          {[]*store.CopyInfo{restarted(1), restarted(1), nil}, unknown},
		"two are dead":            {[]*store.CopyInfo{nil, nil, running(5)}, unknown},
		"all are empty":           {[]*store.CopyInfo{{}, {}, {}}, unknown},
	} {
		if got, known := coveringLength(test.infos); known != (test.want != unknown) || known && got != test.want {
			t.Errorf("%s: got %d, %v", name, got, known)
		}
	}
}
