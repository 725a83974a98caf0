package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/protocol"
)

func encodeEach(batches []*Batch) (encoded [][]byte) {
	for _, batch := range batches {
		encoded = append(encoded, batch.Encode(protocol.Version))
	}
	return encoded
}

// checkJoin takes the batches, laid end to end, for the model.
func checkJoin(t rapid.TB, decoder *Decoder, batches ...*Batch) {
	t.Helper()
	encoded := encodeEach(batches)
	joined := Join(protocol.ShortHeads, encoded...)
	want, _ := (&Decoder{}).Decode(slices.Concat(encoded...))
	got, err := decoder.Decode(joined)
	if err != nil || !got.EqualVT(want) || protocol.SchemaOf(&Batch{}).Check(joined) != nil {
		t.Fatalf("%v has become %v: %v", want, got, err)
	}
	if !slices.Equal(Join(protocol.ShortHeads-1, encoded...), slices.Concat(encoded...)) {
		t.Fatal("a short head has passed the gate")
	}
}

func drawGatewaysBatch(t *rapid.T) *Batch {
	from := rapid.SliceOfN(rapid.Uint64(), 4, 4).Draw(t, "sender")
	batch := &Batch{}
	for _, c := range rapid.SliceOfN(rapid.Custom(drawAppend), 0, 4).Draw(t, "appends") {
		c.setSender(sender{from[0], from[1], from[2], from[3]})
		if batch.Commands = append(batch.Commands, batchOf(c).Commands...); rapid.IntRange(0, 7).Draw(t, "other") == 0 {
			batch.Commands = append(batch.Commands, drawEncodableCommand(t))
		}
	}
	return batch
}

func TestJoinedBatchesDecodeAsTheyWereSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var decoder Decoder
		for range 5 {
			checkJoin(t, &decoder, rapid.SliceOfN(rapid.Custom(drawGatewaysBatch), 1, 6).Draw(t, "batches")...)
		}
	})
}

// gatewaysBatches have times and ids as large as real ones.
func gatewaysBatches(gateways, appends int) (batches []*Batch) {
	const now = 1_800_000_000 * int64(time.Second)
	for gateway := range uint64(gateways) {
		var changes []*Change
		for i := range int64(appends) {
			c := anAppend(fmt.Sprint("default/logs/a-service/", gateway, i), byte(i))
			c.setSender(sender{^gateway, ^gateway << 1, 4_000_000 + gateway, 13})
			c.Timing.Began = int64(gateway+1)*int64(time.Hour) + 1000*i
			c.Timing.Awaited, c.Timing.CountedFrom, c.HeardAt = c.Timing.Began+2e7, now-1e8, now-1e8
			c.BeganAt, c.AwaitedAt, c.Deadline, c.Fingerprint = now+1000*i, now+1000*i+2e7, now+1000*i+1e11, ^uint64(i)
			c.Chunks[0].Chunk.Macs, c.Chunks[0].Chunk.Checksum, c.Chunks[0].Chunk.Offset, c.Chunks[0].End = make([]byte, 14), 1, 1e6+i, 1e6+i+1
			changes = append(changes, c)
		}
		batches = append(batches, batchOf(changes...))
	}
	return batches
}

func TestAFurtherGatewayCostsLittleMoreThanHalfAHead(t *testing.T) {
	encoded := encodeEach(gatewaysBatches(2, 1))
	if added := len(Join(protocol.ShortHeads, encoded...)) - len(encoded[0]); 10*added > 6*len(encoded[1]) {
		t.Errorf("a head of %d bytes has added %d", len(encoded[1]), added)
	}
}

func TestAShortHeadThatIsCutOffOrAloneIsRefused(t *testing.T) {
	for _, appends := range []int{1, 2} {
		var joined Batch
		if err := joined.UnmarshalVT(Join(protocol.ShortHeads, encodeEach(gatewaysBatches(2, appends))...)); err != nil {
			t.Fatal(err)
		}
		cases := []*Batch{{Commands: joined.Commands[1:]}}
		for length := range joined.Commands[1].GetShortHead().Row {
			cut := joined.CloneVT()
			head := cut.Commands[1].GetShortHead()
			head.Row, cases = head.Row[:length], append(cases, cut)
		}
		for _, batch := range cases {
			results := newHarness(time.Minute).apply(batch.Commands...)
			for _, result := range results[len(results)-appends:] {
				if result.Outcome != Outcome_OUTCOME_MALFORMED {
					t.Errorf("%v ends with %v", batch, results)
				}
			}
		}
	}
}

func BenchmarkJoinAndDecode(b *testing.B) {
	encoded := encodeEach(gatewaysBatches(4, 3))
	for _, version := range []uint32{protocol.ShortHeads - 1, protocol.ShortHeads} {
		joined := Join(version, encoded...)
		b.Run(fmt.Sprint("join/version=", version), func(b *testing.B) {
			for b.Loop() {
				Join(version, encoded...)
			}
			b.ReportMetric(float64(len(joined)), "entry-bytes")
		})
		b.Run(fmt.Sprint("decode/version=", version), func(b *testing.B) {
			var decoder Decoder
			for b.Loop() {
				_, _ = decoder.Decode(joined)
			}
		})
	}
}
