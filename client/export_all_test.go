package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestAnExportThatBreaksOffAnywhereIsFinished(t *testing.T) {
	var cutAt, cuts atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Files []client.Wanted }
		_ = json.NewDecoder(r.Body).Decode(&request)
		var answer []byte
		for _, file := range request.Files {
			answer = fmt.Appendf(answer, "{\"size\":%d}\n%s", len(file.Name), file.Name)
		}
		if cuts.Add(-1) >= 0 {
			answer = answer[:cutAt.Load()]
		}
		_, _ = w.Write(answer)
	}))
	defer gateway.Close()
	export := func(retryFor time.Duration) (got []string, _ error) {
		c, err := client.New(client.Cluster{Gateways: []string{gateway.URL}, Token: "test"}, client.Options{RetryFor: retryFor})
		if err != nil {
			return nil, err
		}
		defer c.Close()
		err = c.ExportAll(t.Context(), []client.Wanted{{Name: "b/1"}, {Name: "b/2"}}, func(_ *client.Exported, bytes io.Reader) error {
			content, err := io.ReadAll(bytes)
			if err == nil {
				got = append(got, string(content))
			}
			return err
		})
		return got, err
	}
	for offset := range int64(28) {
		cutAt.Store(offset)
		cuts.Store(1)
		if got, err := export(time.Minute); err != nil || !slices.Equal(got, []string{"b/1", "b/2"}) {
			t.Errorf("cut at %d, it has %q: %v", offset, got, err)
		}
	}
	cutAt.Store(12)
	cuts.Store(1 << 40)
	if _, err := export(50 * time.Millisecond); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("one that always breaks off ends with %v", err)
	}
}
