package meta

import (
	"context"
	"encoding/binary"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A stopped shard's bytes cannot shrink, so for quotas it counts by its last report. A new leader of the root group has
// none. So each shard's leader also commits its charges to the root group, whenever they have moved by enough to matter.

// chargeSteps is how finely that follows a quota: all shards together are off by at most one step.
const chargeSteps = 100

const chargesSpace = 'u'

func chargesKey(shard uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{chargesSpace}, shard)
}

func storeCharges(w kv.Writer, charges *roster.Charges) {
	for _, shard := range charges.GetShards() {
		w.Set(chargesKey(shard.Number), rpc.Marshal(shard))
	}
}

func loadCharges(r kv.Reader, shard uint32) *roster.Charges_Shard {
	charges := &roster.Charges_Shard{}
	r.Get(chargesKey(shard), func(value []byte) { mustDecode(charges.UnmarshalVT(value)) })
	return charges
}

// notedCharges is what a node has committed for the shards that it leads.
type notedCharges map[uint32]*roster.Charges_Shard

// noteCharges returns what has been noted afterwards.
func (s *Server) noteCharges(ctx context.Context, reports []*ShardUsage, before notedCharges) notedCharges {
	current, noted, moved := s.client.Roster(), notedCharges{}, &roster.Charges{}
	for _, report := range reports {
		charges := chargesOf(report, current.RuleSet)
		if noted[report.Shard] = before[report.Shard]; s.haveMoved(before[report.Shard], charges, current.RuleSet) {
			noted[report.Shard], moved.Shards = charges, append(moved.Shards, charges)
		}
	}
	if len(moved.Shards) > 0 {
		ctx, cancel := s.rt.WithTimeout(ctx, 2*attemptTimeout)
		defer cancel()
		if _, err := s.client.ChangeRoster(ctx, &roster.Command{Kind: &roster.Command_NoteCharges{NoteCharges: moved}}); err != nil {
			return nil // The next round notes all.
		}
	}
	return noted
}

func chargesOf(report *ShardUsage, rules *entry.RuleSet) *roster.Charges_Shard {
	charges := &roster.Charges_Shard{Number: report.Shard}
	for _, u := range report.Buckets {
		if rules.SettingsOf(u.Bucket).GetQuotaBytes() > 0 && u.Charged() > 0 {
			charges.Buckets = append(charges.Buckets, &roster.Charges_Bucket{Name: u.Bucket, Bytes: u.Charged()})
		}
	}
	return charges
}

// haveMoved takes nil if another leader may have noted anything.
func (s *Server) haveMoved(noted, now *roster.Charges_Shard, rules *entry.RuleSet) bool {
	if noted == nil {
		return slices.ContainsFunc(rules.GetSettings(), func(s *entry.BucketSettings) bool { return s.GetQuotaBytes() > 0 })
	}
	moves := map[string]int64{}
	for _, b := range noted.Buckets {
		moves[b.Name] -= b.Bytes
	}
	for _, b := range now.Buckets {
		moves[b.Name] += b.Bytes
	}
	for bucket, move := range moves {
		if max(move, -move) > rules.SettingsOf(bucket).GetQuotaBytes()/int64(chargeSteps*s.cluster.Shards) {
			return true
		}
	}
	return false
}
