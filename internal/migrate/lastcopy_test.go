package migrate_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
)

// rot damages every stored copy of some bytes.
func (s side) rot(some []byte) {
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "store-*/slabs/*.slab"))) {
		if offset := bytes.Index(must(os.ReadFile(path)), some); offset >= 0 {
			slab := must(os.OpenFile(path, os.O_WRONLY, 0))
			must(slab.WriteAt(make([]byte, len(some)), int64(offset)))
			s.must(slab.Close())
		}
	}
}

func TestTheLastSoundCopyOfARotatedFileStays(t *testing.T) {
	fromBothKindsOfSource(t, func(t *testing.T, m *move) {
		m.from.must(m.from.PauseRepacking(t.Context()))
		sound := make([]byte, 200<<10)
		must(rand.Read(sound))
		m.from.put("default/log", string(sound))
		m.from.put("work/log", "monday")
		m.sync(migrate.Options{}, results{})
		for _, name := range []string{"default/log", "work/log"} {
			m.from.rename(name, name+".1")
			m.from.put(name, "tuesday")
		}
		m.from.rot(sound[1000:1032])
		m.sync(lastStep, results{"default/log": restore.Failed, "default/log.1": restore.Failed})
		m.to.want(map[string]string{"default/log": string(sound), "work/log": "tuesday", "work/log.1": "monday"})

		m.from.bucket("default", `{"trash_seconds": 3600}`)
		m.from.remove("default/log.1")
		m.sync(lastStep, results{"default": "trash"})
		m.to.want(map[string]string{"default/log": "tuesday", "work/log": "tuesday", "work/log.1": "monday"})
	})
}
