package files_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestABodyThatEndsAfterItsSenderHasLeftUndoesNothing(t *testing.T) {
	const name = "default/name"
	for story, c := range map[string]struct {
		arrive      func(*rig.Cluster) context.Context
		takes       time.Duration
		newer, want string
	}{
		"a later put stays":                 {(*rig.Cluster).Abandoned, 15 * time.Second, "newer", "newer"},
		"also after minutes":                {(*rig.Cluster).Abandoned, 9 * time.Minute, "newer", "newer"},
		"a sender that waits is served":     {(*rig.Cluster).Awaited, 15 * time.Second, "newer", "slow"},
		"without a later put, it is stored": {(*rig.Cluster).Abandoned, pastAllReceipts, "", "slow"},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			if testing.Short() && c.takes > time.Minute {
				t.Skip("it is slow under the race detector")
			}
			rig.Play(t, rig.Shape{Shards: 1}, func(cluster *rig.Cluster) {
				putText(cluster, name, "first")
				ctx := redate(c.arrive(cluster), func(ages *sender.Ages) { ages.Last = 0 })
				request := textRequest(catalog.Verb_VERB_PUT, name, "slow", "")
				request.Body = &trickle{from: strings.NewReader("slow"), before: func() {
					if c.newer != "" {
						putText(cluster, name, c.newer)
					}
					cluster.Sleep(c.takes)
				}}
				err := changeIn(ctx, cluster, request)
				cluster.Check(textOf(cluster, name) == c.want && (err == nil) == (c.want == "slow") && (err == nil || errors.Is(err, meta.ErrSuperseded)),
					"the slow put got %v, and the file is %q", err, textOf(cluster, name))
			})
		})
	}
}
