package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"fernhill.example/quarry/client"
)

func TestASearchAtItsLimitFetchesTheRestOfACutContext(t *testing.T) {
	t.Parallel()
	answers := map[string]string{
		"": `{"key":"log","line":"match"} {"key":"log","line":"one","context":true} {"next":"cut","within_context":true,"untimed_lines":2}`,
		"cut": `{"key":"log","line":"two","context":true} {"checkpoint":"whole"}
			{"key":"log","line":"before the next","context":true} {"key":"log","line":"next match"} {"next":"later"}`,
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, answers[r.URL.Query().Get("after")]) // The lines tell.
	}))
	defer gateway.Close()
	c, err := client.New(client.Cluster{Gateways: []string{gateway.URL}, Token: "token"}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var lines []string
	query := client.SearchQuery{Pattern: "match", Limit: 1, ContextBefore: 1, ContextAfter: 2, Totals: new(client.SearchTotals)}
	for line, err := range c.Search(t.Context(), client.DefaultBucket, query) {
		if lines = append(lines, line.Text); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(lines, []string{"match", "one", "two"}) || query.Totals.UntimedLines != 2 {
		t.Errorf("found %q, with %+v", lines, query.Totals)
	}
}
