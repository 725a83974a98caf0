package meta

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// The load is that of "quarry bench appends --rate 60000" for a minute.
const (
	loadShards   = 16
	loadFiles    = 100_000
	loadRounds   = 12_000
	roundLength  = 5 * time.Millisecond
	roundAppends = 300
	repackRounds = 20
	swapExtents  = 1000
	slabRounds   = 200
	loadWriter   = 1
	// An append is staged compressed.
	appendedBytes, storedBytes = 1000, 250
)

var loadBegins = time.Unix(1_800_000_000, 0)

func timeOfRound(round int) time.Time { return loadBegins.Add(time.Duration(round) * roundLength) }

// repacks returns what a repacker would send about the files that are due.
func (r *replica) repacks(round int) (commands []*catalog.Command) {
	snapshot := r.snapshot()
	defer snapshot.Close()
	view := catalog.NewView(r.settings, snapshot, timeOfRound(round), timeOfRound(round))
	view.Due(func(file, _ uint64) bool {
		target := &catalog.Target{Pointer: &catalog.Pointer{File: file}}
		fileQuery := &catalog.FileQuery{Target: target, To: entry.MaxSize, Resume: true, Limit: swapExtents, Reader: loadWriter, Detail: true}
		for {
			answer := view.Ask(fileQuery.Query())
			e, from, to := answer.Entry, answer.From, answer.Extents[len(answer.Extents)-1].End()
			chunk := &entry.Chunk{Slab: entry.NewID(r.settings.Shard, 1<<30), Offset: int64(round*loadFiles + len(commands)), Length: to - from}
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_Swap{Swap: &catalog.Swap{
				File: file, From: from, To: to, Digest: entry.DigestOf(e, to, answer.Extents), Until: e.Horizon,
				Writer: loadWriter, Chunks: []*catalog.NewChunk{{Chunk: chunk, End: chunk.Offset + chunk.Length}},
			}}})
			if fileQuery.From, fileQuery.Resume = to, false; !answer.More {
				commands = append(commands, &catalog.Command{Kind: &catalog.Command_RepackReport{RepackReport: &catalog.RepackReport{
					File: file, Round: e.Progress.Round, Marks: e.Progress.Marks, ContentVersion: e.ContentVersion, Tail: to,
				}}})
				break
			}
		}
		return true
	})
	return commands
}

// appendTo returns what a gateway sends for the n'th append of a round.
func appendTo(file uint64, round, n int, random *rand.Rand) *catalog.Command {
	randomBytes := func(length int) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64())[:length]
	}
	chunk := &entry.Chunk{
		Slab: entry.NewID(1, uint64(1+round/slabRounds)), Offset: int64(round%slabRounds*roundAppends+n) * storedBytes,
		Length: storedBytes, Checksum: random.Uint32(), Staged: true, Macs: randomBytes(14),
		Compression: &entry.Compression{PlainEnds: []uint32{appendedBytes}, StoredEnds: []uint32{storedBytes}},
	}
	age := int64(2*roundLength) - int64(n)*int64(roundLength)/roundAppends
	began, heard := timeOfRound(round).UnixNano()-age, timeOfRound(round/slabRounds*slabRounds-4).UnixNano()
	moment := began - loadBegins.UnixNano() + int64(time.Minute)
	return &catalog.Command{Kind: &catalog.Command_Change{Change: &catalog.Change{
		Target: &catalog.Target{Name: fmt.Sprintf("default/bench/appends/%06d.log", file), Roster: 7}, Fingerprint: random.Uint64(),
		Key: randomBytes(catalog.KeyBytes), SizedEtag: true,
		Writer: loadWriter, Chunks: []*catalog.NewChunk{{Chunk: chunk, End: chunk.Offset + chunk.Length}},
		Deadline: began + int64(catalog.KeyedTerm), BeganAt: began, AwaitedAt: began + random.Int64N(1000), HeardAt: heard, Age: age,
		Timing: &catalog.Timing{Process: 1 << 60, Began: moment, Awaited: moment + random.Int64N(1000), CountedFrom: heard},
	}}}
}

func openingCommands() []*catalog.Command {
	return []*catalog.Command{
		{Kind: &catalog.Command_AdoptVersion{AdoptVersion: protocol.Version}}, {Kind: &catalog.Command_CountUsage{CountUsage: true}},
		{Kind: &catalog.Command_Renew{Renew: &catalog.Renew{Lease: &catalog.Lease{Holder: loadWriter}, Ticket: new(uint64(0))}}},
	}
}

// recordLoad returns each shard's log.
func recordLoad(b *testing.B) (logs [loadShards][][]byte) {
	replicas, store := openReplicas(b)
	defer func() { _ = store.Close() }()
	random := rand.New(rand.NewPCG(1, 1))
	files := rand.NewZipf(random, 1.1, 1, loadFiles-1)
	for round := range loadRounds {
		var batches [loadShards]catalog.Batch
		for i, r := range replicas {
			if round == 0 {
				batches[i].Commands = openingCommands()
			} else if (round+i)%repackRounds == 0 {
				batches[i].Commands = r.repacks(round)
			}
		}
		for n := range roundAppends {
			file := files.Uint64()
			batches[file%loadShards].Commands = append(batches[file%loadShards].Commands, appendTo(file, round, n, random))
		}
		for i, r := range replicas {
			logs[i] = append(logs[i], batches[i].Encode(protocol.Version))
			r.apply(round, logs[i][round:])
		}
	}
	return logs
}

func usedCPU() time.Duration { return usedCPUBy(syscall.RUSAGE_SELF) }

func usedCPUBy(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApply tells what one replica pays for an append and its repack, Pebble's background work and
// the collector included, and how much a collection costs afterwards. Run it with CGO_ENABLED=0 and -benchtime 1x.
func BenchmarkApply(b *testing.B) {
	task.PreferHugePages(3 << 30) // As a meta node does.
	logs, logged := recordLoad(b), 0
	for _, log := range logs {
		for _, command := range log {
			logged += len(command)
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // About a meta node's headroom.
	// A leader applies each round as it comes, and a follower a run of them.
	for _, runRounds := range []int{1, 200} {
		b.Run(fmt.Sprint("rounds=", runRounds), func(b *testing.B) {
			replicas, store := openReplicas(b)
			defer func() { _ = store.Close() }()
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			began := usedCPU()
			for round := 0; round < loadRounds; round += runRounds {
				for i, r := range replicas {
					r.apply(round, logs[i][round:][:runRounds])
				}
			}
			applied := usedCPU()
			runtime.GC()
			collected := usedCPU()
			runtime.GC()
			b.ReportMetric((usedCPU()-collected).Seconds()*1000, "ms/collection")
			runtime.ReadMemStats(&after)
			runtime.KeepAlive(replicas)
			const appends = loadRounds * roundAppends
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(applied-began)/appends, "cpu-ns/append")
			b.ReportMetric(float64(after.Mallocs-before.Mallocs)/appends, "allocs/append")
			b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/appends, "B/append")
			b.ReportMetric(float64(logged)/appends, "logged-B/append")
		})
	}
}
