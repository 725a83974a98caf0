package backup_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

func TestARenameReplacesOnlyTheDestinationThatItNames(t *testing.T) {
	c, bucket := begin(t)
	ctx, draft, name := t.Context(), c.File(bucket, "draft"), c.File(bucket, "name")
	_, err := draft.Put(ctx, strings.NewReader("new"))
	must(t, err)
	judged, err := name.Put(ctx, strings.NewReader("old"))
	must(t, err)
	later, err := name.Append(ctx, []byte("+"))
	must(t, err)
	if err := c.ImportRename(ctx, draft.String(), name.String(), client.IfDestination(judged.FileID, judged.ETag)); !errors.Is(err, client.ErrPreconditionFailed) {
		t.Fatalf("a rename over a later version: %v", err)
	}
	for _, unheeded := range []client.WriteOption{client.IfDestination(judged.FileID, judged.ETag), client.IfOnlyName()} {
		if err := name.Delete(ctx, unheeded); !errors.Is(err, client.ErrBadRequest) {
			t.Fatalf("a condition that a deletion does not take: %v", err)
		}
	}
	_, err = draft.Rename(ctx, name, client.IfDestination(later.FileID, later.ETag))
	must(t, err)
}

func TestOverwritingReplacesALogThatKeepsGrowing(t *testing.T) {
	c, bucket := begin(t)
	log := c.File(bucket, "log")
	wrote(t)(log.Put(t.Context(), strings.NewReader("spoilt")))
	file := oldFile([]byte("good"), log.String())
	file.Open = func(ctx context.Context) io.Reader {
		_, _ = log.Append(ctx, []byte("line"))
		return strings.NewReader("good")
	}
	wantRestore(t, restore.IntoCluster(c, restore.Overwrite), map[string]restore.Result{log.String(): restore.Restored}, file)
}
