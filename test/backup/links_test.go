package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/localtree"
	"fernhill.example/quarry/internal/restore"
	"fernhill.example/quarry/test/testcluster"
)

func TestARestoreGoesOnWhenTheAnswerToARefusedLinkIsLost(t *testing.T) {
	_, bucket := begin(t)
	cluster, err := client.LoadCluster(filepath.Join(shared.Get(t).Dir, "cluster.json"))
	must(t, err)
	c, err := client.New(cluster, client.Options{Transport: new(testcluster.LosingRefusals)})
	must(t, err)
	a, b := bucket+"/a", bucket+"/b"
	for _, result := range []restore.Result{restore.Restored, restore.Present} {
		wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{a: result, b: result}, oldFile([]byte("content"), a, b))
	}
}

func TestAFullRestoreLinksTheNamesThatAPartialOneHasBrought(t *testing.T) {
	c, bucket := begin(t)
	folder, ctx := t.TempDir(), t.Context()
	tree, err := localtree.Open(folder)
	must(t, err)
	defer func() { must(t, tree.Close()) }()
	own, guest, other, changed := bucket+"/own", "default/"+bucket, bucket+"/other", bucket+"/changed"
	whole, part := oldFile([]byte("content"), own, other, changed), oldFile([]byte("content"))
	whole.GuestNames, part.GuestNames = []string{guest}, []string{guest}
	for target, change := range map[restore.Target]func(){
		restore.IntoCluster(c, restore.Keep):   func() { wrote(t)(c.File(bucket, "changed").SetExpiry(ctx, client.AfterCreation(100*time.Hour))) },
		restore.IntoFolder(tree, restore.Keep): func() { must(t, os.Chmod(filepath.Join(folder, changed), 0o400)) },
	} {
		wantRestore(t, target, map[string]restore.Result{guest: restore.Restored, other: restore.Restored, changed: restore.Restored},
			part, oldFile([]byte("CONTENT"), other), oldFile([]byte("content"), changed))
		change()
		for _, result := range []restore.Result{restore.Restored, restore.Present} {
			wantRestore(t, target, map[string]restore.Result{own: result, guest: restore.Present, other: restore.Taken, changed: restore.Taken}, whole)
		}
	}
	whole.Names = []string{own}
	for _, target := range []restore.Target{restore.IntoCluster(c, restore.Overwrite), restore.IntoFolder(tree, restore.Overwrite)} {
		wantRestore(t, target, map[string]restore.Result{own: restore.Present, guest: restore.Restored}, whole)
	}
	if found, _ := export(t, c, guest); !slices.Equal(found.AllNames(), []string{own, guest}) {
		t.Errorf("the link's file has the names %v", found.AllNames())
	}
}

func TestALostFirstNameComesBackAsALink(t *testing.T) {
	c, bucket := begin(t)
	a, b, target := bucket+"/a", bucket+"/b", restore.IntoCluster(c, restore.Keep)
	wantRestore(t, target, map[string]restore.Result{a: restore.Restored, b: restore.Restored}, oldFile([]byte("content"), a, b))
	wrote(t)(c.File(bucket, "a").Rename(t.Context(), c.File(bucket, "c")))
	wantRestore(t, target, map[string]restore.Result{a: restore.Restored, b: restore.Present}, oldFile([]byte("content"), a, b))
	if found, _ := export(t, c, a); len(found.Names) != 3 {
		t.Errorf("the file has the names %v", found.Names)
	}
}

func TestARestorePartsEqualFilesThatHaveBecomeLinks(t *testing.T) {
	t.Parallel()
	cluster, place, folder, ctx := testcluster.Start(t, small), t.TempDir(), t.TempDir(), t.Context()
	c, a, b := connect(t, cluster), "default/a", "default/b"
	wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{a: restore.Restored, b: restore.Restored},
		oldFile([]byte("header"), a), oldFile([]byte("header"), b))
	backUp(t, cluster, place)
	must(t, c.File("default", "b").Delete(ctx))
	wrote(t)(c.File("default", "a").Link(ctx, c.File("default", "b")))
	wantExit(t, cluster, 4, "restore", place)
	wantExit(t, cluster, 0, "restore", place, "--overwrite", "--prefix", b)
	if found, _ := export(t, c, a); len(found.Names) != 1 {
		t.Errorf("one file has the names %v", found.Names)
	}

	wantExit(t, cluster, 0, "restore", place, "--to", folder)
	must(t, os.Remove(filepath.Join(folder, b)))
	must(t, os.Link(filepath.Join(folder, a), filepath.Join(folder, b)))
	wantExit(t, cluster, 0, "restore", place, "--to", folder, "--overwrite")
	must(t, os.WriteFile(filepath.Join(folder, b), []byte("new"), 0o600))
	if content, err := os.ReadFile(filepath.Join(folder, a)); string(content) != "header" {
		t.Errorf("a write to one local file has left the other as %q, %v", content, err)
	}
}

func TestAFullRestoreReplacesNoFileOfAPartialOne(t *testing.T) {
	c, bucket := begin(t)
	tree, err := localtree.Open(t.TempDir())
	must(t, err)
	defer func() { must(t, tree.Close()) }()
	own, guest := bucket+"/own", "default/"+bucket
	whole, part := oldFile([]byte("content"), own), oldFile([]byte("content"))
	whole.GuestNames, part.GuestNames = []string{guest}, []string{guest}

	folder := restore.IntoFolder(tree, restore.Keep)
	wantRestore(t, folder, map[string]restore.Result{guest: restore.Restored}, part)
	opened, _, _ := tree.Look(guest)
	wantRestore(t, folder, map[string]restore.Result{own: restore.Restored, guest: restore.Present}, whole)
	for _, name := range whole.AllNames() {
		if found, _, err := tree.Look(name); err != nil || found.Inode != opened.Inode {
			t.Errorf("%s is not the file that a program may have open: %v", name, err)
		}
	}

	cluster := restore.IntoCluster(c, restore.Keep)
	wantRestore(t, cluster, map[string]restore.Result{own: restore.Restored, guest: restore.Restored}, part, oldFile([]byte("content"), own))
	wrote(t)(c.File(bucket, "own").SetExpiry(t.Context(), client.AfterCreation(100*time.Hour)))
	wantRestore(t, cluster, map[string]restore.Result{own: restore.Present, guest: restore.Present}, whole)
	if found, _ := export(t, c, guest); found.Lifetime.TTL != 0 {
		t.Errorf("the permanent copy now has %+v", found.Lifetime)
	}
}

func TestAFirstNameThatAnotherFileHasTakenComesBackAsALink(t *testing.T) {
	c, bucket := begin(t)
	a, b, target := bucket+"/a", bucket+"/b", restore.IntoCluster(c, restore.Overwrite)
	wantRestore(t, target, map[string]restore.Result{a: restore.Restored, b: restore.Restored}, oldFile([]byte("content"), a, b))
	before, _ := export(t, c, b)
	wrote(t)(c.File(bucket, "a").Rename(t.Context(), c.File(bucket, "c")))
	wrote(t)(c.File(bucket, "a").Put(t.Context(), strings.NewReader("another")))
	for _, result := range []restore.Result{restore.Restored, restore.Present} {
		wantRestore(t, target, map[string]restore.Result{a: result, b: restore.Present}, oldFile([]byte("content"), a, b))
	}
	if found, content := export(t, c, a); found.FileID != before.FileID || len(found.Names) != 3 || string(content) != "content" {
		t.Errorf("file %d has become %d, with %q and the names %v", before.FileID, found.FileID, content, found.Names)
	}
}
