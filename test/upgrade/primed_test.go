package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/test/testcluster"
)

// appendBusily sends enough for a primer, and more. Each gateway must read that, whichever program it has. It reports whether a record was staged primed.
func (a *archive) appendBusily() bool {
	const log = "/v1/files/tried/busy"
	var want []byte
	a.administer("PUT", log, "")
	for i := range 32 {
		record := bytes.Repeat(fmt.Appendf(nil, "line %d of a busy log\n", i), 170)
		want = append(want, record...)
		a.administer("POST", log+"?append", string(record))
	}
	for gateway := range a.Gateways {
		a.succeeded(a.ask(a.Admin(gateway), "GET", log, nil)).WantBody(a.t, want)
	}
	var layout testcluster.Layout
	a.administer("GET", log+"?layout", "").Decode(a.t, &layout)
	return slices.ContainsFunc(layout.Extents, func(e testcluster.Extent) bool { return staged(e) && e.StoredLength < e.Length })
}

func (a *archive) awaitPrimedRecords() {
	testcluster.Eventually(a.t, testcluster.Timeout, func() error {
		if !a.appendBusily() {
			return errors.New("no record is staged primed")
		}
		return nil
	})
}
