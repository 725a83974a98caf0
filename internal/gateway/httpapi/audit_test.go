package httpapi

import (
	"maps"
	"net/http"
	"slices"
	"testing"
)

func TestEveryRouteSaysHowItIsAudited(t *testing.T) {
	unused := maps.Clone(auditKinds)
	for _, offered := range slices.AppendSeq(slices.Collect(maps.Values(routes)), maps.Values(ingestRoutes)) {
		for _, r := range offered {
			_, known := auditKinds[r.name]
			if delete(unused, r.name); known == (r.method == http.MethodGet || r.method == http.MethodHead) {
				t.Errorf("auditKinds must have the route %s %s, unless that is a GET or a HEAD", r.method, r.name)
			}
		}
	}
	for name := range unused {
		t.Errorf("auditKinds has %q, which is no route", name)
	}
}
