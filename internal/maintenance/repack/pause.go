package repack

import (
	"context"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// Pause stops background repacking in all shards. Once it has returned, no background swap commits.
func (r *Repacker) Pause(ctx context.Context) error {
	return r.meta.DoEverywhere(ctx, &catalog.Command{Kind: &catalog.Command_PauseRepack{PauseRepack: true}})
}

// Resume starts background repacking again.
func (r *Repacker) Resume(ctx context.Context) error {
	return r.meta.DoEverywhere(ctx, &catalog.Command{Kind: &catalog.Command_PauseRepack{PauseRepack: false}})
}
