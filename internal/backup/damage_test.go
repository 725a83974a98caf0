package backup

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
)

var harms = map[string]func(objects map[string][]byte, name string){
	"deleted": func(objects map[string][]byte, name string) { delete(objects, name) },
	"emptied": func(objects map[string][]byte, name string) { objects[name] = nil },
	"cut":     func(objects map[string][]byte, name string) { objects[name] = objects[name][:len(objects[name])-1] },
	"flipped": func(objects map[string][]byte, name string) {
		objects[name] = slices.Clone(objects[name])
		objects[name][len(objects[name])-6] ^= 1
	},
}

func TestDamageCostsOnlyTheFilesThatAreNamed(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	key, err := ParseKey([]byte(identity.String()))
	must(t, err)
	for _, key := range []*Key{nil, key} {
		w := newWorld(t)
		w.key = key
		must(t, w.round(w.resume(), firstFiles))
		must(t, w.round(w.resume(), secondFiles))
		must(t, w.round(w.resume(), secondFiles))
		sound, costs := w.store.objects, map[string]int{}
		for object := range sound {
			for how, harm := range harms {
				w.store.objects = maps.Clone(sound)
				harm(w.store.objects, object)
				_, files, lost := w.read(time.Time{})
				verdict, err := w.archive(w.store).Verify(t.Context(), func(int64) {})
				must(t, err)
				for name, content := range secondFiles {
					if files[name] != content != slices.Contains(lost, name) {
						t.Errorf("%s %s: %s has %q, and %v are lost", object, how, name, files[name], lost)
					}
				}
				mayBeUnwritten := how == "deleted" && object == w.resume().head.object(2)
				if !slices.Equal(verdict.Lost, lost) || len(verdict.Damage) != 1 && !mayBeUnwritten {
					t.Errorf("%s %s: %v are lost, and the verdict is %+v", object, how, lost, verdict)
				}
				costs[strings.Join(verdict.Lost, "")+"|"+strings.Join(verdict.LostEarlier, "")]++
			}
		}
		if want := map[string]int{"|": 6 * len(harms), "x/a|": 2 * len(harms), "|x/b": len(harms), "x/c|": len(harms)}; !maps.Equal(costs, want) {
			t.Errorf("the costs are %v", costs)
		}
	}
}

func TestALostIndexIsReportedAndTheNextBackupIsWhole(t *testing.T) {
	for how, harm := range harms {
		w := newWorld(t)
		must(t, w.round(w.resume(), map[string]string{"x/a": "one", "x/d": "still"}))
		c := w.resume()
		must(t, w.round(c, map[string]string{"x/a": "one two", "x/d": "still"}))
		middle, last := c.head, map[string]string{"x/a": "one two three", "x/d": "still"}
		must(t, w.round(c, last))
		harm(w.store.objects, middle.object(1))
		harm(w.store.objects, middle.object(2))
		if p, files, lost := w.read(time.Time{}); len(p.Damage) != 1 || files["x/d"] != "still" || !slices.Equal(lost, []string{"x/a"}) {
			t.Errorf("%s: %v, %v, and %v are lost", how, p.Damage, files, lost)
		}
		before := len(w.store.objects)
		if err := w.prune(w.store, Retention{}); !errors.Is(err, ErrDamaged) || len(w.store.objects) != before {
			t.Errorf("%s: a prune ended with %v", how, err)
		}
		must(t, w.round(w.resume(), last))
		must(t, w.prune(w.store, Retention{}))
		w.wantSound()
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	for _, unknown := range []string{`{"file": "97", "tags": {}}`, `{"file": "97", "version": {"size": 0, "description": {"locks": {}}}}`} {
		w := newWorld(t)
		c := w.resume()
		c.pending.text = []byte(unknown + "\n")
		must(t, w.round(c, firstFiles))
		if _, err := w.archive(w.store).Point(t.Context(), time.Time{}); !errors.Is(err, errLaterRelease) {
			t.Errorf("%s: %v", unknown, err)
		}
		w.store.objects[LabelName] = []byte(`{"format": 2, "id": "any"}`)
		if _, err := OpenOrCreate(t.Context(), w.store, nil); !errors.Is(err, errLaterRelease) {
			t.Errorf("its label: %v", err)
		}
	}
}
