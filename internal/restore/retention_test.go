package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

func TestNoRetentionGrowsOrLapsesWhileFilesAreReplaced(t *testing.T) {
	keys, dice := []string{"", "a", "ab", "abc", "b"}, rand.New(rand.NewPCG(1, 2))
	draw := func() json.RawMessage {
		rules := []client.Rule{}
		for range dice.IntN(4) {
			rules = append(rules, client.Rule{Prefix: keys[dice.IntN(len(keys))], RetainSeconds: 1 + dice.Int64N(3), Disabled: dice.IntN(5) == 0})
		}
		return withSetting([]byte("{}"), "rules", rules)
	}
	for range 2000 {
		wanted, current := draw(), draw()
		first, later := withoutNewRetentions(wanted, current)
		for _, key := range keys {
			has, gets, meanwhile := retentionOf(rulesOf(current), key), retentionOf(rulesOf(wanted), key), retentionOf(rulesOf(first), key)
			if meanwhile > has || meanwhile < min(has, gets) || gets > has && !later.cover(key) {
				t.Fatalf("from %s to %s, %q is under %s, and %q wait", current, wanted, key, first, later)
			}
		}
	}
}

func TestASectionHasZerosForHoles(t *testing.T) {
	const whole = "\x00\x00ab\x00c\x00\x00"
	file := &File{Size: int64(len(whole)), Holes: []client.ByteRange{{Length: 2}, {Offset: 4, Length: 1}, {Offset: 6, Length: 2}}}
	file.Open = func(context.Context) io.Reader { return bytes.NewReader([]byte("abc")) }
	file.sum = new(atomic.Pointer[copying.Sum])
	for from := range len(whole) {
		for to := from; to <= len(whole); to++ {
			if got, err := io.ReadAll(file.section(t.Context(), int64(from), int64(to))); err != nil || string(got) != whole[from:to] {
				t.Errorf("from %d to %d it has %q, %v", from, to, got, err)
			}
		}
	}
}
