package backup_test

import (
	"bytes"
	"io"
	"maps"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestALastGoodVersionLivesAsLongAsItsFile(t *testing.T) {
	t.Parallel()
	cluster, place, rotten := testcluster.Start(t, small), t.TempDir(), testcluster.Content("rotten", 100)
	c, ctx, done := connect(t, cluster), t.Context(), wrote(t)
	log, report := c.File("default", "log"), c.File("default", "report")
	must(t, c.SetBucketRules(ctx, "default", []client.Rule{{TTLSeconds: 3600}, {Prefix: "log", TTLSeconds: 3600, TTLAnchor: "modified"}}))
	done(log.Append(ctx, []byte("good")))
	done(report.Put(ctx, strings.NewReader("good")))
	backUp(t, cluster, place)
	cluster.PauseRepack(t)
	done(log.Append(ctx, rotten))
	loseBytes(t, cluster, rotten)
	done(report.Put(ctx, bytes.NewReader(rotten)))
	loseBytes(t, cluster, rotten)
	wantExit(t, cluster, 10, "backup", place, "--retry-for", "2m")
	for _, file := range []client.File{log, report} {
		lost := describe(t, c, file.String())
		wantExit(t, cluster, 8, "restore", place, "--overwrite", "--prefix", file.String())
		if mended, content := export(t, c, file.String()); string(content) != "good" || !mended.Created.Equal(lost.Created) || !mended.Modified.Equal(lost.Modified) {
			t.Errorf("%s has %q and %+v, in place of %+v", file, content, mended.Description, lost)
		}
	}
}

func describe(t *testing.T, c *client.Client, name string) (described client.Description) {
	must(t, c.Export(t.Context(), []client.Wanted{{Name: name, SkipBytes: true}}, func(file *client.Exported, _ io.Reader) error {
		described = file.Description
		return nil
	}))
	return described
}

func TestAReplacedFileStandsInForOneThatWasLostBeforeItsBackup(t *testing.T) {
	t.Parallel()
	cluster, place, folder, rotten := testcluster.Start(t, small), t.TempDir(), t.TempDir(), testcluster.Content("rotten", 100)
	c, ctx, done := connect(t, cluster), t.Context(), wrote(t)
	done(c.File("default", "video").Put(ctx, strings.NewReader("good")))
	backUp(t, cluster, place)
	cluster.PauseRepack(t)
	done(c.File("default", "next").Put(ctx, bytes.NewReader(rotten)))
	done(c.File("default", "next").Rename(ctx, c.File("default", "video")))
	loseBytes(t, cluster, rotten)
	wantExit(t, cluster, 10, "backup", place, "--retry-for", "2m")
	wantExit(t, cluster, 0, "backup", "prune", place, "--keep-last", "1")
	wantExit(t, cluster, 8, "restore", place, "--to", folder)
	if found := readFolder(t, folder); !maps.Equal(found, map[string]string{"default/video": "good"}) {
		t.Errorf("it has %.20q", found)
	}
}
