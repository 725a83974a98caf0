package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/metrics"
	"fernhill.example/quarry/internal/storage/store"
)

func storeMetrics(server *store.Server, class config.Class) prometheus.Collector {
	return metrics.Table[store.Usage]{
		Rows: func(yield func(store.Usage, ...string)) { yield(server.Usage()) },
		Columns: []metrics.Column[store.Usage]{
			metrics.Number("quarry_store_used_bytes", "Bytes in this store's slabs.", func(u store.Usage) int64 { return u.StoredBytes }),
			metrics.Number("quarry_store_free_bytes", "Free bytes on this store's disk.", func(u store.Usage) int64 { return u.FreeBytes }),
			metrics.Number("quarry_store_copies", "Copies of slabs on this store.", func(u store.Usage) int64 { return u.Copies }),
			metrics.Number("quarry_store_served_bytes_total", "Bytes sent to readers. The scrub's reads are not among them.",
				func(store.Usage) int64 { return server.ServedBytes.Load() }),
			metrics.Flag("quarry_store_hard_disk", "Whether the store's class is hdd.", func(store.Usage) bool { return class == config.HDD }),
			metrics.Flag("quarry_store_full", "Whether the store refuses new bytes.", func(u store.Usage) bool { return u.Full }),
			metrics.Flag("quarry_store_failed", "Whether its disk is out of service, having failed a write, hanging, or belonging to other metadata.",
				func(u store.Usage) bool { return u.Failed || u.Suspended || u.Unusable || u.Stalled }),
		},
	}
}
