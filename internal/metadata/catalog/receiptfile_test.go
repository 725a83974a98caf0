package catalog

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/sidefile"
)

// BenchmarkOpenReceipts is a start at the worst moment, the end of a period, of one of 16 shards that take 200,000 appends a second.
// It takes 700 MB of disk. Run it with -benchtime 3x.
func BenchmarkOpenReceipts(b *testing.B) {
	const aSecond = 200_000 / 16
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	dir, err := disk.Open(b.TempDir())
	must(err)
	var list []byte
	open := func() (*Shard, *sidefile.Folder, sidefile.Part) {
		folder, err := sidefile.Open(dir, 1, rand.Uint64, list)
		must(err)
		s := NewShard(Settings{Shard: 1, Shards: 16}, kv.NewMemory())
		part, err := s.receipts.openPart(folder)
		must(err)
		return s, folder, part
	}
	s, folder, part := open()
	s.summary.ClusterVersion = protocol.SideFiles
	var key [KeyBytes]byte
	for second := range int64(receiptsKeptAtMost / time.Second) {
		s.summary.Now = periodStart(10_000_000) + second*int64(time.Second)
		receipt := &Receipt{Fingerprint: 1, Info: &Info{File: 1 << 50, Version: 1000, Size: 1 << 20, Offset: 1 << 20, ModifiedAt: s.summary.Now}}
		for i := range int64(aSecond) {
			binary.LittleEndian.PutUint64(key[:], uint64(second*aSecond+i))
			s.receipts.save(key[:], receipt)
		}
		if second%10 == 9 {
			list, _, err = folder.Save(part.Freeze())
			must(err)
		}
	}
	must(folder.Close())
	slots := 0
	for _, l := range s.receipts.byKey.layers {
		slots += len(l.slots)
	}
	for b.Loop() {
		s, folder, _ := open()
		if s.receipts.find(key[:]) == nil {
			b.Fatal("the last receipt is gone")
		}
		must(folder.Close())
	}
	b.ReportMetric(float64(4*slots)/(1<<20), "index-MiB")
	b.ReportMetric(float64(len(s.receipts.byKey.layers)), "layers")
}
