package scratch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const cacheBytes = 16 << 20

// disk is the part of a table that has left the memory. It is given whole sorted files, and no single
// writes: that is quicker, and a full disk then is an error, where Pebble would make a write wait for ever.
type disk struct {
	folder  *os.File
	options *pebble.Options
	db      *pebble.DB
}

func openDisk(space *Space) (*disk, error) {
	folder, err := makeFolder()
	if err != nil {
		return nil, err
	}
	d := &disk{folder: folder, options: &pebble.Options{
		FS: unsynced{&encrypted{FS: vfs.Default}}, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: cacheBytes, MemTableSize: 256 << 10,
		L0CompactionThreshold: 8, LBaseMaxBytes: 256 << 20, MaxOpenFiles: 256, Logger: logger{space},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { space.note(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { space.note(info.Details) },
		},
	}}
	d.options.TargetFileSizes[0] = 16 << 20
	d.options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	d.options.EnsureDefaults()
	if d.db, err = pebble.Open(folder.Name(), d.options); err != nil {
		return nil, errors.Join(err, os.RemoveAll(folder.Name()), folder.Close())
	}
	return d, nil
}

// add takes keys in order. A nil value deletes its key.
func (d *disk) add(rows iter.Seq2[[]byte, []byte]) error {
	path := filepath.Join(d.folder.Name(), "incoming")
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	sorted := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.db.TableFormat()))
	for key, value := range rows {
		if value == nil {
			err = sorted.Delete(key)
		} else {
			err = sorted.Set(key, value)
		}
		if err != nil {
			break
		}
	}
	if err := errors.Join(err, sorted.Close()); err != nil {
		return err
	}
	return d.db.Ingest(context.Background(), []string{path})
}

func (d *disk) close() error {
	return errors.Join(d.db.Close(), os.RemoveAll(d.folder.Name()), d.folder.Close())
}

// unsynced never waits for the disk, as nothing is read after a crash.
type unsynced struct{ vfs.FS }

func (u unsynced) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withoutSyncs(u.FS.Create(name, category))
}

func (u unsynced) OpenDir(name string) (vfs.File, error) { return withoutSyncs(u.FS.OpenDir(name)) }

type unsyncedFile struct{ vfs.File }

func withoutSyncs(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return true, nil }

// logger keeps Pebble from printing, and from ending the program. What it does after a fatal error no longer counts.
type logger struct{ space *Space }

func (logger) Infof(string, ...any)  {}
func (logger) Errorf(string, ...any) {}

func (l logger) Fatalf(format string, args ...any) { l.space.note(fmt.Errorf(format, args...)) }
