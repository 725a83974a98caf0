package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// backups are told by the first shard's leader, which knows a few at most.
func (m metaMetrics) backups() prometheus.Collector {
	type row struct {
		*catalog.Backup
		now int64
	}
	return metrics.Table[row]{
		Labels: []string{"backup"},
		Rows: func(yield func(row, ...string)) {
			if answer, leading := m.server.Peek(1, catalog.SummaryQuery()); leading {
				for _, b := range answer.Summary.Backups {
					yield(row{b, answer.Now}, b.Id)
				}
			}
		},
		Columns: []metrics.Column[row]{
			metrics.Number("quarry_backup_lag_seconds", "The age of the oldest change that the backup may lack.", func(r row) float64 { return r.Lag(r.now).Seconds() }),
			metrics.Flag("quarry_backup_overdue", "Whether that has passed the backup's own limit.", func(r row) bool { return r.Overdue(r.now) }),
		},
	}
}
