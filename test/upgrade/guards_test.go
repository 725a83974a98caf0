package upgrade

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"

	"fernhill.example/quarry/test/testcluster"
)

const retainedLog = "/v1/files/vault/log"

// retainAndAudit has a file retained, and turns the audit trail on.
func (a *archive) retainAndAudit() {
	a.administer("PUT", "/v1/buckets/vault", `{"rules": [{"prefix": "", "retain_seconds": 86400}]}`)
	a.administer("PUT", retainedLog, "retained\n")
	a.administer("PUT", "/v1/buckets/trail", "")
	a.administer("PUT", "/v1/audit", `{"bucket": "trail"}`)
}

// checkRetainedAndAudited holds that each gateway, whichever program it has, keeps the retention and records a delete.
func (a *archive) checkRetainedAndAudited() {
	for gateway := range a.Gateways {
		admin, doomed := a.Admin(gateway), rand.Text()
		a.ask(admin, "DELETE", retainedLog, nil, newIdempotencyKey()).WantError(a.t, http.StatusForbidden, "retained")
		a.ask(admin, "GET", retainedLog, nil).WantBody(a.t, []byte("retained\n"))
		a.administer("PUT", "/v1/files/tried/"+doomed, "")
		a.succeeded(a.ask(admin, "DELETE", "/v1/files/tried/"+doomed, nil, newIdempotencyKey()))
		testcluster.Eventually(a.t, testcluster.Timeout, func() error {
			if lines := a.ask(admin, "GET", "/v1/files/trail/?grep="+doomed, nil); !strings.Contains(string(lines.Body), doomed) {
				return fmt.Errorf("the trail lacks the delete of %s: %v", doomed, lines)
			}
			return nil
		})
	}
}
