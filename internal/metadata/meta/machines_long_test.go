package meta

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// The long load has twice the rate of the short one, and each file gives way to a new one after two minutes.
const (
	longMinutes, rotationSeconds = 17, 120
	secondRounds                 = int(time.Second / roundLength)
	longRoundAppends             = 2 * roundAppends
)

// recordSecond returns each shard's log entries for one second of the long load.
func recordSecond(replicas []*replica, second int, files *rand.Zipf, random *rand.Rand) (logs [loadShards][][]byte) {
	var repacks [loadShards][]*catalog.Command
	for i, r := range replicas {
		repacks[i] = append(r.repacks(second*secondRounds), catalog.SweepCommand())
	}
	for round := second * secondRounds; round < (second+1)*secondRounds; round++ {
		var batches [loadShards]catalog.Batch
		for i := range batches {
			if round == 0 {
				batches[i].Commands = openingCommands()
			}
			// A log entry would refuse the swaps beyond its budget.
			for bytes := int64(0); len(repacks[i]) > 0 && bytes < swapExtents*appendedBytes; repacks[i] = repacks[i][1:] {
				next := repacks[i][0]
				batches[i].Commands, bytes = append(batches[i].Commands, next), bytes+next.GetSwap().GetTo()-next.GetSwap().GetFrom()
			}
		}
		for n := range longRoundAppends {
			rank := files.Uint64()
			file := rank + (uint64(second)+rank)/rotationSeconds*(loadFiles+1)
			batches[file%loadShards].Commands = append(batches[file%loadShards].Commands, appendTo(file, round, n, random))
		}
		for i := range logs {
			logs[i] = append(logs[i], batches[i].Encode(protocol.Version))
		}
	}
	return logs
}

func writtenBytes(b *testing.B) (written int) {
	counts, err := os.ReadFile("/proc/self/io")
	if err == nil {
		_, err = fmt.Sscanf(string(counts), "rchar: %d\nwchar: %d", new(int), &written)
	}
	if err != nil {
		b.Fatal(err)
	}
	return written
}

// BenchmarkApplyForLong prints, for each minute of the log's time, what a node that leads a third of its shards pays at
// 120,000 appends a second, until its receipts have stopped piling up. Run it as BenchmarkApply. It takes 8 GB of disk.
func BenchmarkApplyForLong(b *testing.B) {
	task.PreferHugePages(3 << 30)
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	replicas, store := openReplicas(b)
	defer func() { _ = store.Close() }()
	random := rand.New(rand.NewPCG(1, 1))
	files, live := rand.NewZipf(random, 1.1, 1, loadFiles-1), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for minute := range longMinutes {
		excluded, wrote := usedCPU(), writtenBytes(b)
		for second := 60 * minute; second < 60*(minute+1); second++ {
			began := usedCPUBy(syscall.RUSAGE_THREAD)
			logs := recordSecond(replicas, second, files, random)
			excluded += usedCPUBy(syscall.RUSAGE_THREAD) - began
			for i, r := range replicas {
				for round, run := 0, []int{1, secondRounds, secondRounds}[i%3]; round < secondRounds; round += run {
					r.apply(second*secondRounds+round, logs[i][round:][:run])
				}
			}
		}
		spent := usedCPU() - excluded
		runtime.GC()
		metrics.Read(live)
		const appends = 60 * secondRounds * longRoundAppends
		fmt.Printf("minute %d: %v and %d written bytes an append, %d MiB live\n", minute+1, spent/time.Duration(appends), (writtenBytes(b)-wrote)/appends, live[0].Value.Uint64()>>20)
	}
	began := usedCPU()
	for _, r := range replicas {
		mustDecode(r.folder.Close())
		r.start()
	}
	b.ReportMetric((usedCPU() - began).Seconds(), "cpu-s/restart")
}
