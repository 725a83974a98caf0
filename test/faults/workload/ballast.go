package workload

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Ballast has each meta node write a megabyte of new entries, and reports whether the cluster took all of that.
// It is not recorded, and its files are nobody's concern.
func (w *Workload) Ballast(ctx context.Context) bool {
	const files = 1000
	var body bytes.Buffer
	prefix := w.prefix(fmt.Sprint("ballast-", w.lastID.Add(1)))
	for file := range files {
		fmt.Fprintf(&body, "default/%s%d 1\nContent-Disposition: attachment; filename=%s\n\nx", prefix, file, strings.Repeat("b", 900))
	}
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	results, err := w.newClient(0, "").postBatch(ctx, w.gateways[0].url, &body, files)
	return err == nil && !slices.ContainsFunc(results, func(r result) bool { return r.Status != http.StatusOK })
}
