package backup_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// test/faults makes the same upgrade under load. This holds the state that such a load does not make.
func TestAnEarlierReleasesStateAndBackupOutliveAnUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("builds earlier commits")
	}
	t.Parallel()
	t.Run("version 9, with all nodes stopped", func(t *testing.T) {
		outliveUpgrade(t, testcluster.ReleaseOfVersion9(t), func(cluster *testcluster.Cluster, before snapshot, check func(snapshot)) snapshot {
			cluster.RestartWith(t, testcluster.Binary(t))
			check(withSlidingRules(before))
			return withSlidingRules(withPresumedRename(before))
		})
	})
	t.Run("version 10, with all nodes stopped", func(t *testing.T) {
		outliveUpgrade(t, testcluster.ReleaseOfVersion10(t), func(cluster *testcluster.Cluster, before snapshot, check func(snapshot)) snapshot {
			cluster.RestartWith(t, testcluster.Binary(t))
			check(withSlidingRules(before))
			return withSlidingRules(before)
		})
	})
	t.Run("the last release, node by node", func(t *testing.T) {
		old, present := testcluster.LastRelease(t), testcluster.Binary(t)
		outliveUpgrade(t, old, func(cluster *testcluster.Cluster, before snapshot, check func(snapshot)) snapshot {
			for _, program := range []string{present, old, present} {
				cluster.Roll(t, program)
				check(before)
			}
			return before
		})
	})
}

// withPresumedRename is what comes of a point of version 9, which does not show that a link was never renamed.
func withPresumedRename(s snapshot) snapshot {
	s.Files = maps.Clone(s.Files)
	for _, name := range []string{"logs/linked", "logs/linked-too", "default/guest"} {
		file := s.Files[name]
		file.RulingNames, file.RulingPresumed = []string{"default/guest"}, true
		s.Files[name] = file
	}
	return s
}

// withSlidingRules is what version 11 makes of earlier buckets, and of the lives that their rules have given.
func withSlidingRules(s snapshot) snapshot {
	s.Buckets = maps.Clone(s.Buckets)
	for name, document := range s.Buckets {
		s.Buckets[name] = strings.ReplaceAll(document, `"ttl_anchor":"created"`, `"ttl_anchor":"modified"`)
	}
	s.Files = maps.Clone(s.Files)
	for name, file := range s.Files {
		file.Lifetime.Slides = file.Lifetime.Slides || file.Lifetime.Ruled && file.Lifetime.TTL != 0
		s.Files[name] = file
	}
	return s
}

// outliveUpgrade takes a step that installs the present program, and returns what the old backup must restore.
func outliveUpgrade(t *testing.T, old string, install func(cluster *testcluster.Cluster, before snapshot, check func(snapshot)) snapshot) {
	t.Parallel()
	present, options := testcluster.Binary(t), small
	options.Program = old
	cluster, place := testcluster.Start(t, options), t.TempDir()
	c, ctx, done := connect(t, cluster), t.Context(), wrote(t)
	fillWithEveryKind(t, cluster)
	done(c.File("logs", "kept/deleted").Put(ctx, strings.NewReader("in the trash")))
	must(t, c.File("logs", "kept/deleted").Delete(ctx))
	reader, err := c.CreateKey(ctx, "reader", client.Scope{Right: "read", Buckets: []string{"logs"}})
	must(t, err)
	s3 := connectToS3(t, cluster)
	upload, err := s3.NewMultipartUpload(ctx, "logs", "open", minio.PutObjectOptions{})
	must(t, err)
	part, err := s3.PutObjectPart(ctx, "logs", "open", upload, 1, strings.NewReader("a part"), 6, minio.PutObjectPartOptions{})
	must(t, err)
	backUp(t, cluster, place)
	before := snapshotOf(t, c)

	var installed snapshot
	inBackup := install(cluster, before, func(want snapshot) {
		installed = want
		cluster.WaitHealthy(t)
		snapshotOf(t, c).wantSame(t, want)
	})
	wantExit(t, cluster, 0, "upgrade", "finish")
	snapshotOf(t, c).wantSame(t, installed)
	wantRestored := func(want snapshot) {
		t.Helper()
		fresh := cluster.Beside(t, small)
		wantExit(t, fresh, 0, "backup", "verify", place)
		wantExit(t, fresh, 0, "restore", place)
		snapshotOf(t, connect(t, fresh)).wantSame(t, want)
	}
	wantRestored(inBackup)

	limited := testcluster.Endpoint{URL: cluster.Gateways[0], Token: reader.Token}
	limited.Do(t, "GET", "/v1/files/logs/ruled", nil).Want(t, 200)
	limited.Do(t, "GET", "/v1/files/default/own", nil).Want(t, 403)
	done(s3.CompleteMultipartUpload(ctx, "logs", "open", upload, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, minio.PutObjectOptions{}))
	cluster.UseProgram(old) // Only as the command line.
	wantExit(t, cluster, 0, "trash", "restore", "logs/kept/deleted")
	wantExit(t, cluster, 0, "mv", "logs/open", "logs/completed")
	if said := wantExit(t, cluster, 0, "cat", "logs/kept/deleted") + wantExit(t, cluster, 0, "cat", "logs/completed"); said != "in the trasha part" {
		t.Errorf("the old command line reads %q", said)
	}

	cluster.UseProgram(present)
	if summary := backUp(t, cluster, place); summary.ReadBytes > mib {
		t.Errorf("the backup began anew: %+v", summary)
	}
	wantExit(t, cluster, 0, "backup", "prune", place, "--keep-last", "1")
	wantRestored(snapshotOf(t, c))
}

func TestTheLastReleaseGoesOnWithABackupUntilTheUpgradeIsFinished(t *testing.T) {
	if testing.Short() {
		t.Skip("builds an earlier commit")
	}
	t.Parallel()
	old, present, options := testcluster.LastRelease(t), testcluster.Binary(t), small
	options.Program = old
	cluster, place := testcluster.Start(t, options), t.TempDir()
	c, done := connect(t, cluster), wrote(t)
	install := func(program string) {
		cluster.Roll(t, program)
		done(c.File("default", "programs").Append(t.Context(), []byte(program)))
	}
	backUp(t, cluster, place)

	install(present)
	fillWithEveryKind(t, cluster)
	backUp(t, cluster, place)
	if summary := backUp(t, cluster, place); summary.ChangedFiles > 0 {
		t.Errorf("the backup does not trust its own descriptions: %+v", summary)
	}
	wantExit(t, cluster, 0, "backup", "prune", place, "--keep-last", "2")

	install(old)
	if summary := backUp(t, cluster, place); summary.ReadBytes > mib {
		t.Errorf("the backup began anew: %+v", summary)
	}
	wantExit(t, cluster, 0, "backup", "verify", place)
	wantExit(t, cluster, 0, "backup", "prune", place, "--keep-last", "1")
	fresh := cluster.Beside(t, options)
	wantExit(t, fresh, 0, "restore", place)
	snapshotOf(t, connect(t, fresh)).wantSame(t, snapshotOf(t, c))

	install(present)
	wantExit(t, cluster, 0, "upgrade", "finish")
	if summary := backUp(t, cluster, place); summary.ChangedFiles < summary.Files || summary.ReadBytes > mib {
		t.Errorf("after the finish, just the descriptions are to be stored again: %+v", summary)
	}
}
