package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// buckets are told by the root group's leader, and only while it hears from all shards.
// Metrics need no token, so they name only the buckets to which the operator has given a quota.
func (m metaMetrics) buckets() prometheus.Collector {
	type usage = *catalog.Usage
	return metrics.Table[usage]{
		Labels: []string{"bucket"},
		Rows: func(yield func(usage, ...string)) {
			if totals, known := m.server.Usage(); known {
				m.eachQuota(func(_ int64, bucket ...string) { yield(totals[bucket[0]], bucket...) })
			}
		},
		Columns: []metrics.Column[usage]{
			metrics.Number("quarry_bucket_files", "Files in the bucket.", usage.GetFiles),
			metrics.Number("quarry_bucket_bytes", "The sum of their sizes.", func(u usage) int64 { return u.GetBytes().Int64() }),
			metrics.Number("quarry_bucket_charged_bytes", "What counts against a quota: the files, the trash and unfinished uploads.", usage.Charged),
		},
	}
}

func (m metaMetrics) quotas() prometheus.Collector {
	return counts("quarry_bucket_quota_bytes", "The quota of a bucket that has one.", []string{"bucket"}, m.eachQuota)
}

func (m metaMetrics) eachQuota(yield func(int64, ...string)) {
	_, leading := m.server.Leading(roster.RootGroup)
	for _, settings := range m.Meta.Roster().RuleSet.GetSettings() {
		if leading && settings.GetQuotaBytes() > 0 {
			yield(settings.GetQuotaBytes(), settings.Bucket)
		}
	}
}
