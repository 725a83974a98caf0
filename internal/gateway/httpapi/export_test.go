package httpapi

import (
	"maps"
	"slices"
)

// Operations names everything that can be asked for.
func Operations() []string {
	var names []string
	for _, offered := range slices.AppendSeq(slices.Collect(maps.Values(routes)), maps.Values(ingestRoutes)) {
		for _, route := range offered {
			names = append(names, route.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
