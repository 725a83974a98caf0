package inspect

import (
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A disk is slow if it usually takes longer than slowSync, and slowFactor times as long as the quickest tenth
// of its role and class. Beyond verySlowSync it is slow whatever the others take. The alert QuarryDiskSlowerThanOthers agrees with this.
const (
	slowSync     = 50 * time.Millisecond
	slowFactor   = 4
	verySlowSync = 500 * time.Millisecond
)

// slowDisks returns, for each node, whether its disk is slow.
func (o observation) slowDisks() []bool {
	times := map[string][]float64{}
	kind := func(n *roster.Node) string { return n.Role + string(n.Class()) }
	for i, node := range o.roster.Nodes {
		if seconds := o.reports[i].GetSyncSeconds(); seconds > 0 {
			times[kind(node)] = append(times[kind(node)], seconds)
		}
	}
	for _, ofRole := range times {
		slices.Sort(ofRole)
	}
	slow := make([]bool, len(o.roster.Nodes))
	for i, node := range o.roster.Nodes {
		if own, all := o.reports[i].GetSyncSeconds(), times[kind(node)]; own > slowSync.Seconds() {
			slow[i] = own > min(slowFactor*all[(len(all)-1)/10], verySlowSync.Seconds())
		}
	}
	return slow
}

func (o observation) slowDiskProblems() (problems []Problem) {
	for i, slow := range o.slowDisks() {
		if !slow {
			continue
		}
		node, doing := o.roster.Nodes[i], "Writes and panels go around it, if there are enough quicker stores."
		if node.Role == string(config.Meta) {
			doing = "Where most replicas are quicker, it leads no group until its disk is quick again."
		}
		problems = append(problems, Problem{fmt.Sprintf("%s's disk is slow: saving a write takes it %.0f ms.", node.Name, 1000*o.reports[i].SyncSeconds),
			doing, "Check the disk, what else uses it, and that the machine has CPU to spare. If it stays slow, replace it."})
	}
	return problems
}
