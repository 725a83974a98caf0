package httpapi

import (
	"maps"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/gateway/audit"
)

func TestEveryRouteSaysHowItIsAudited(t *testing.T) {
	unused := maps.Clone(auditKinds)
	for _, offered := range slices.AppendSeq(slices.Collect(maps.Values(routes)), maps.Values(ingestRoutes)) {
		for _, r := range offered {
			kind, known := auditKinds[r.name]
			reads := r.method == http.MethodGet || r.method == http.MethodHead
			needsAdmin := slices.ContainsFunc([]any{runsTheCluster, runsTheBucket, isTheAuthority}, func(allow any) bool {
				return reflect.ValueOf(allow).Pointer() == reflect.ValueOf(r.allow).Pointer()
			})
			switch delete(unused, r.name); {
			case known != (needsAdmin || !reads):
				t.Errorf("auditKinds must have the route %s %s just if it needs an admin, or is neither a GET nor a HEAD", r.method, r.name)
			case needsAdmin && (kind == audit.Unrecorded || reads && kind != audit.AdminRead):
				t.Errorf("the admin's route %s %s would have no line", r.method, r.name)
			}
		}
	}
	for name := range unused {
		t.Errorf("auditKinds has %q, which is no route", name)
	}
}
