package inspect

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// mismatches returns, by name, why nodes that do not answer were lately refused for their version.
func (o observation) mismatches() map[string]string {
	refusals := map[string]string{}
	for _, report := range o.reports {
		for _, mismatch := range report.GetMismatches() {
			refusals[mismatch.Node] = cmp.Or(refusals[mismatch.Node], mismatch.Refusal)
		}
	}
	for i, node := range o.roster.Nodes {
		if o.reports[i] != nil {
			delete(refusals, node.Name)
		}
	}
	return refusals
}

func mismatchProblems(mismatches map[string]string) []Problem {
	if len(mismatches) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(mismatches))
	return []Problem{{
		fmt.Sprintf("This gateway cannot work with %s: %s.", strings.Join(names, ", "), mismatches[names[0]]),
		"The calls of a node that does not speak the cluster's version are refused. Its data is left as it is.",
		"Run the same release of Quarry on every node. Do not replace or revive a node for this.",
	}}
}
