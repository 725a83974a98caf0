package upgrade

import (
	"crypto/rand"
	"fmt"
	"net/http"

	"fernhill.example/quarry/test/testcluster"
)

// appendInRows sends each gateway a batch whose appends share log entries, and differ in their conditions and expiries.
// Whichever programs encode, apply and answer those, each append must be told where its own bytes are.
func (a *archive) appendInRows() {
	const appends, files = 24, 4
	for gateway := range a.Gateways {
		folder, batch := "tried/"+rand.Text(), ""
		record := func(i int) string { return fmt.Sprintf("record %02d\n", i) }
		for i := range appends {
			wish := []string{"", fmt.Sprintf("Quarry-TTL: %d\n", 86400+i), "Quarry-TTL: 86400\n"}[i/files%3]
			if i < files {
				wish = "If-None-Match: \"other\"\n"
			}
			batch += fmt.Sprintf("%s/%d %d\nIdempotency-Key: %d\n%s\n%s", folder, i%files, len(record(i)), i, wish, record(i))
		}
		var answer struct {
			Results []struct{ Status, Offset, Size int }
		}
		testcluster.Eventually(a.t, testcluster.Timeout, func() error {
			a.succeeded(a.ask(a.Admin(gateway), "POST", "/v1/appends", []byte(batch))).Decode(a.t, &answer)
			for _, result := range answer.Results {
				if result.Status >= http.StatusTooManyRequests {
					return fmt.Errorf("an append got %d", result.Status)
				}
			}
			return nil
		})
		for i := range appends {
			result, content := answer.Results[i], a.administer("GET", fmt.Sprint("/v1/files/", folder, "/", i%files), "").Body
			if result.Status != http.StatusOK || len(content) != appends/files*len(record(i)) || string(content[result.Offset:result.Size]) != record(i) {
				a.t.Fatalf("append %d got %+v, and its file has %q", i, result, content)
			}
		}
	}
}
