package faults

import (
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// Two meta nodes of five die, and some shards with them. The stock lies in many slabs, which no gateway has cached.
func TestFilesOfRunningShardsStayReadableUnderLoad(t *testing.T) {
	d := newDrill(t, testcluster.Options{Meta: 5, Gateways: 4})
	gateways, dead := d.cluster.Role("gateway"), d.cluster.Role("meta")[3:]
	d.cluster.PauseRepack(t)
	d.run(func() {
		d.strike(&history.Fault{Kind: "restarts of the gateways"}, func() {
			for range 3 {
				d.stock = append(d.stock, d.load.Stock(t.Context())...)
				d.each(gateways, (*node).Restart)
				d.cluster.WaitHealthy(t)
			}
		})
		d.strike(&history.Fault{Kind: "shards that stay down"}, func() {
			d.killAll(dead)
			d.each(gateways, (*node).Restart)
			time.Sleep(outage)
			var unreadable []string
			var silent int
			if !poll(time.Minute, func() bool {
				unreadable, silent = d.load.Reread(t.Context(), d.stock)
				return len(unreadable) == 0 && silent < len(d.stock)
			}) {
				t.Errorf("of %d files whose shards answer, %d cannot be read", len(d.stock)-silent, len(unreadable))
			} else if silent == 0 {
				t.Error("no shard was down")
			}
			d.each(dead, (*node).Restart)
		})
	})
}
