package search_test

import (
	"context"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/search"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// Each keeps the memory that it has, and waits for more.
func TestFourSearchesOfLongLinesEndInLittleMemory(t *testing.T) {
	knownbug.Open(t, "searches-wait-for-each-others-memory")
	play(t, rig.Shape{}, 1, func(s *story) {
		s.Must(s.Append("default/in/log", []byte(`{"time":"2020-01-01T00:00:00Z","line":"`+strings.Repeat("x", 3<<20)+"\"}\n")))
		s.service = search.NewService(s.Runtime, s.Files, budget.LeastBytes)
		q := anyLine()
		q.Newest = true
		task.Each(s.Runtime, 4, 4, func(int) {
			_, err := s.service.Search(keyring.CountingAs(context.Background(), "one key"), q, &collector{})
			s.Must(err)
		})
	})
}
