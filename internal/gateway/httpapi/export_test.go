package httpapi

import (
	"fmt"
	"maps"
	"net/http/httptest"
	"slices"
	"strings"
)

// RoutesMissedBy describes the routes to which none of some requests leads. Each is a method and a URL.
func RoutesMissedBy(requests []string) (missed []string) {
	describe := func(r *route) string { return fmt.Sprintln(r.name, r.method, r.parameter, r.options) }
	taken := map[string]bool{}
	for _, request := range requests {
		method, target, _ := strings.Cut(request, " ")
		x := &exchange{r: httptest.NewRequest(method, target, nil), w: httptest.NewRecorder()}
		x.query = x.r.URL.Query()
		if r, err := x.findRoute(); err == nil {
			taken[describe(r)] = true
		}
	}
	for _, offered := range slices.AppendSeq(slices.Collect(maps.Values(routes)), maps.Values(ingestRoutes)) {
		for _, r := range offered {
			if !taken[describe(&r)] {
				missed = append(missed, describe(&r))
			}
		}
	}
	return missed
}
