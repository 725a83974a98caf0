package meta

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
)

// These are as in raftgroup, whose log has a checkpoint every 64 MiB.
const bufferBytes, checkpointRounds = 128 << 20 / loadShards, 2400

// replica is a shard's machine without Raft. Each round is one entry of its log.
type replica struct {
	settings catalog.Settings
	store    kv.Store
	buffer   *kv.Buffer
	prefix   []byte
	machine  *shardMachine

	dir       disk.Dir
	folder    *sidefile.Folder
	parts     []sidefile.Part
	sideFiles []byte
}

func openReplicas(b *testing.B) (replicas []*replica, store kv.Store) {
	store, err := kv.OpenPebble(b.TempDir(), raftgroup.SplitPointsAt(catalog.FirstReceiptKey()), budget.NoLimit, slog.New(slog.DiscardHandler))
	dir, other := disk.Open(b.TempDir())
	if err := errors.Join(err, other); err != nil {
		b.Fatal(err)
	}
	for shard := uint32(1); shard <= loadShards; shard++ {
		r := &replica{
			settings: catalog.Settings{Shard: shard, Shards: loadShards, Granularity: time.Hour}, dir: dir,
			store: store, buffer: kv.NewBuffer(store, 9), prefix: binary.BigEndian.AppendUint64([]byte{'d'}, uint64(shard)<<32),
		}
		r.start()
		replicas = append(replicas, r)
	}
	return replicas, store
}

// start goes on from the last checkpoint.
func (r *replica) start() {
	r.machine = &shardMachine{
		shard: catalog.NewShard(r.settings, kv.ReaderWithin(r.store, r.prefix)), watchers: &watchers{}, changedAt: &atomic.Uint64{}, version: &atomic.Uint32{},
	}
	var err error
	if r.folder, err = sidefile.Open(r.dir, r.settings.Shard, rand.Uint64, r.sideFiles); err == nil {
		r.parts, err = r.machine.OpenParts(r.folder)
	}
	mustDecode(err)
}

var checker = Server{speaks: protocol.Spoken()}

func (r *replica) apply(firstRound int, entries [][]byte) {
	r.machine.SetUnheard(len(entries) > 1)
	batch := r.buffer.NewBatch()
	keys := kv.WriterWithin(batch, r.prefix)
	for i, command := range entries {
		mustDecode(checker.checkCommand(r.settings.Shard, command))
		r.machine.Apply(keys, uint64(1+firstRound+i), timeOfRound(firstRound+i), command)
	}
	r.machine.Flush(keys)
	batch.Commit()
	unsaved := r.buffer.Bytes()
	for _, part := range r.parts {
		unsaved += part.Commit().Bytes
	}
	if r.machine.Applied(); unsaved >= bufferBytes || (firstRound+len(entries))%checkpointRounds == 0 {
		r.checkpoint()
	}
}

func (r *replica) checkpoint() {
	var saves []sidefile.Save
	for _, part := range r.parts {
		saves = append(saves, part.Freeze())
	}
	r.buffer.Freeze()
	list, obsolete, err := r.folder.Save(saves...)
	mustDecode(errors.Join(err, r.buffer.Drain(), sidefile.Remove(r.dir, obsolete)))
	r.sideFiles = list
}

func (r *replica) snapshot() kv.Snapshot {
	keys := kv.SnapshotWithin(r.buffer.NewSnapshot(), r.prefix)
	for _, part := range r.parts {
		keys = part.Over(keys)
	}
	return keys
}
