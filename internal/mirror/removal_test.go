package mirror_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"fernhill.example/quarry/internal/mirror"
	"fernhill.example/quarry/test/testcluster"
)

func planRemoval(ctx context.Context, job mirror.Job) (*mirror.Plan, error) {
	return mirror.PlanRemoval(ctx, job.Client, job.Bucket, job.Prefix)
}

func TestARemovalGoesOnWhenTheAnswerToARefusalIsLost(t *testing.T) {
	p := begin(t)
	p.writeAll(p.there(), "gone moved plain replaced")
	race := sync.OnceValue(func() error {
		if _, err := p.file("moved").Rename(t.Context(), p.file("replaced")); err != nil {
			return err
		}
		return p.file("gone").Delete(t.Context())
	})
	var mu sync.Mutex
	var deletions []*http.Request
	p.before = func(r *http.Request) error {
		if r.Method != http.MethodDelete {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		deletions = append(deletions, r.Clone(t.Context()))
		return race()
	}
	p.wire = new(testcluster.LosingRefusals).RoundTrip
	p.sync(planRemoval, results{p.Prefix + "gone": mirror.Gone, p.Prefix + "moved": mirror.Gone, p.Prefix + "plain": mirror.Deleted, p.Prefix + "replaced": mirror.Deleted})

	p.writeAll(p.there(), "gone")
	for _, late := range deletions {
		response, err := http.DefaultTransport.RoundTrip(late)
		p.must(err)
		p.must(response.Body.Close())
	}
	p.want(p.there(), "gone", []byte("gone"))
}
