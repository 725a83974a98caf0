package kv

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/disk"
)

const (
	// memTableBytes shrinks with the cache, out of whose memory it comes.
	memTableBytes   = 48 << 20
	bloomBitsPerKey = 10
)

// SplitPoints returns the first place after a key that no SST file of a store should span, or nil.
// Keys that are written in order, between two split points, then need no compaction.
type SplitPoints func(key []byte) (next []byte)

// OpenPebble opens or creates a Store in a directory. Pebble's own log is off:
// the Raft log above it already makes every change durable. The store fails rather than use another directory at that path.
func OpenPebble(path string, splitPoints SplitPoints, memory budget.Memory, logger *slog.Logger) (Store, error) {
	dir, err := disk.OpenPinned(path)
	if err != nil {
		return nil, fmt.Errorf("open the key-value store in %s: %w", path, err)
	}
	options := &pebble.Options{
		FS:                          pinnedFS{vfs.Default, dir},
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MemTableSize:                uint64(memory.Scale(budget.StoreCache, memTableBytes)),
		MemTableStopWritesThreshold: 4,
		CacheSize:                   memory.Of(budget.StoreCache),
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       48,
		LBaseMaxBytes:               3 * memTableBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{logger},
		// Pebble would retry a failed flush or compaction for ever, and block all commits meanwhile.
		EventListener: &pebble.EventListener{BackgroundError: must, DataCorruption: func(info pebble.DataCorruptionInfo) { must(info.Details) }},
	}
	options.Experimental.SpanPolicyFunc = func(key []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, splitPoints(key), nil
	}
	options.TargetFileSizes[0] = 8 << 20
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, fmt.Errorf("open the key-value store in %s: %w", path, err)
	}
	return &pebbleStore{pebbleReader{db, startCompactor(db, logger)}, db}, nil
}

func must(err error) {
	if pebble.IsCorruptionError(err) {
		panic(fmt.Errorf("the key-value store is damaged. If other meta nodes have replicas of its groups, start this node on an empty folder: %w", err))
	} else if err != nil {
		panic(fmt.Errorf("the key-value store failed: %w", err))
	}
}

type pebbleReader struct {
	reader    pebble.Reader
	compactor *compactor
}

func (p pebbleReader) Get(key []byte, use func(value []byte)) bool {
	value, closer, err := p.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	must(err)
	use(value)
	must(closer.Close())
	return true
}

func (p pebbleReader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	p.SkipScan(from, to, func(key, value []byte) ([]byte, bool) { return nil, visit(key, value) })
}

func (p pebbleReader) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	if bytes.Compare(from, to) >= 0 {
		return
	}
	iterator, err := p.reader.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	must(err)
	visited := uint64(0)
	for valid := iterator.First(); valid; visited++ {
		value, err := iterator.ValueAndErr()
		must(err)
		switch skipTo, more := visit(iterator.Key(), value); {
		case !more:
			valid = false
		case skipTo != nil:
			valid = iterator.SeekGE(skipTo)
		default:
			valid = iterator.Next()
		}
	}
	p.compactor.noteScan(iterator, from, to, visited)
	must(iterator.Close())
}

type pebbleStore struct {
	pebbleReader
	db *pebble.DB
}

func (p *pebbleStore) NewBatch() Batch { return &pebbleBatch{store: p, batch: p.db.NewBatch()} }

func (p *pebbleStore) NewSnapshot() Snapshot {
	return pebbleSnapshot{pebbleReader{p.db.NewSnapshot(), p.compactor}}
}

func (p *pebbleStore) Flush() { must(p.db.Flush()) }

func (p *pebbleStore) Close() error {
	p.compactor.stop()
	return p.db.Close()
}

type pebbleSnapshot struct{ pebbleReader }

func (p pebbleSnapshot) Close() { must(p.reader.Close()) }

// pebbleBatch has no index until it is read, as nobody reads the large batch of a drain.
type pebbleBatch struct {
	store *pebbleStore
	batch *pebble.Batch
}

func (p *pebbleBatch) reader() pebbleReader {
	if written := p.batch; !written.Indexed() {
		p.batch = p.store.db.NewIndexedBatch()
		must(errors.Join(p.batch.Apply(written, nil), written.Close()))
	}
	return pebbleReader{p.batch, p.store.compactor}
}

func (p *pebbleBatch) Get(key []byte, use func(value []byte)) bool { return p.reader().Get(key, use) }

func (p *pebbleBatch) Scan(from, to []byte, visit func(key, value []byte) bool) {
	p.reader().Scan(from, to, visit)
}

func (p *pebbleBatch) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	p.reader().SkipScan(from, to, visit)
}

func (p *pebbleBatch) Set(key, value []byte) { must(p.batch.Set(key, value, nil)) }

func (p *pebbleBatch) Delete(key []byte) { must(p.batch.Delete(key, nil)) }

func (p *pebbleBatch) DeleteRange(from, to []byte) {
	if bytes.Compare(from, to) < 0 {
		must(p.batch.DeleteRange(from, to, nil))
	}
}

func (p *pebbleBatch) Commit() {
	must(p.batch.Commit(pebble.NoSync))
	must(p.batch.Close())
}

type pebbleLogger struct{ logger *slog.Logger }

func (p pebbleLogger) Infof(format string, args ...any) {
	p.logger.Debug("key-value store", "event", fmt.Sprintf(format, args...))
}

func (p pebbleLogger) Errorf(format string, args ...any) {
	p.logger.Error("key-value store", "event", fmt.Sprintf(format, args...))
}

func (pebbleLogger) Fatalf(format string, args ...any) { must(fmt.Errorf(format, args...)) }
