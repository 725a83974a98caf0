package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

// usageAgrees compares the buckets' usage with a recount of all files.
func (c *cluster) usageAgrees() error {
	return c.tell(func(ctx context.Context, g *node.Gateway) error {
		var told, recounted struct{ files, bytes, charged int64 }
		buckets := slices.Clone(g.Meta.Roster().Buckets)
		for _, deleted := range g.Meta.Roster().Leftovers {
			buckets = append(buckets, deleted.Bucket)
		}
		for _, bucket := range buckets {
			usage, err := g.Buckets.Usage(ctx, bucket)
			if usage == nil {
				return errors.Join(errors.New("the usage is not known"), err)
			}
			told.files, told.bytes, told.charged = told.files+usage.Files, told.bytes+usage.Bytes.Int64(), told.charged+usage.Charged()
		}
		err := g.Meta.EachShard(func(shard uint32) (err error) {
			for page := (&catalog.Answer{More: true}); page.More; {
				if page, err = g.Meta.Ask(ctx, shard, catalog.CensusQuery(page.LastId)); err != nil {
					return err
				}
				for _, file := range page.Counted {
					recounted.files, recounted.bytes = recounted.files+1, recounted.bytes+file.Size
				}
			}
			answer, err := g.Meta.Ask(ctx, shard, catalog.SummaryQuery())
			recounted.charged += answer.GetSummary().SumOfSizes()
			return err
		})
		if err == nil && told != recounted {
			return fmt.Errorf("the buckets' usage is %+v, and a recount finds %+v", told, recounted)
		}
		return err
	})
}
