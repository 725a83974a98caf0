package s3api

import (
	"maps"
	"testing"

	"fernhill.example/quarry/internal/gateway/audit"
)

func TestEveryRouteSaysHowItIsAudited(t *testing.T) {
	unused := maps.Clone(auditKinds)
	for _, r := range routes {
		kind, known := auditKinds[r.name]
		if delete(unused, r.name); (known && kind != audit.AdminRead) == r.isRead() {
			t.Errorf("auditKinds must have the route %s %s, unless that is a read", r.method, r.name)
		}
	}
	for name := range unused {
		t.Errorf("auditKinds has %q, which is no route", name)
	}
}
