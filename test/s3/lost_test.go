package s3

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// spoil flips a bit of some bytes in each of their copies.
func spoil(t *testing.T, cluster *testcluster.Cluster, content []byte) {
	for _, store := range cluster.Role("store") {
		for path := range store.Files() {
			if !strings.HasSuffix(path, ".slab") {
				continue
			}
			spoilt := bytes.ReplaceAll(must(os.ReadFile(path))(t), content, append([]byte{^content[0]}, content[1:]...))
			equal(t, "the error", os.WriteFile(path, spoilt, 0o600), nil)
		}
	}
}

// The short file's loss is met before the answer begins, and the long file's only afterwards.
func TestEveryInterfaceCallsLostBytesLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Stores: 3, Gateways: 1, Shards: 2})
	cluster.PauseRepack(t)
	b, lost, heads := newBucketIn(t, cluster), random(100), map[string][]byte{"short": []byte("a sound line\n"), "long": random(3 << 20)}
	for key, head := range heads {
		b.put(key, head)
		must(b.appendAt(key, len(head), lost))(t)
	}
	cluster.Stop(t, syscall.SIGTERM)
	spoil(t, cluster, lost)
	cluster.Up(t)
	cluster.WaitStatus(t, "all nodes up", func(s testcluster.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return !n.Up })
	})

	b.native("GET", "short", nil).WantError(t, http.StatusGone, "data_lost")
	b.native("GET", "short?follow", nil).WantError(t, http.StatusGone, "data_lost")
	b.native("POST", "short?repack", nil).WantError(t, http.StatusGone, "data_lost")
	b.refused("DataLost")(b.GetObject(t.Context(), &s3.GetObjectInput{Bucket: b.name, Key: new("short")}))
	cluster.Admin(0).Do(t, "POST", "/v1/fsck?after=x", nil).WantError(t, http.StatusBadRequest, "bad_request")
	program := must(client.Load(cluster.Dir + "/cluster.json"))(t)
	defer program.Close()
	for key, head := range heads {
		name := *b.name + "/" + key
		b.refused("DataLost")(b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: new("copy"), CopySource: &name}))
		b.wantRead(&s3.GetObjectInput{Bucket: b.name, Key: &key, Range: new(fmt.Sprint("bytes=0-", len(head)-1))}, head)
		follower, err := program.File(*b.name, key).Follow(t.Context(), 0)
		if err == nil {
			_, err = io.Copy(io.Discard, follower)
		}
		equal(t, fmt.Sprintf("whether a follower's %q is the loss", err), errors.Is(err, client.ErrDataLost), true)
		for _, command := range [][]string{{"cat", name}, {"get", name, t.TempDir() + "/file"}, {"tail", "-f", "--from", "0", name}, {"grep", "line", name}} {
			_, _, code := cluster.Run(t, command...)
			equal(t, fmt.Sprint("the exit code of ", command), code, 10)
		}
		sound, _, code := cluster.Run(t, "cat", "--length", fmt.Sprint(len(head)), name)
		equal(t, "whether the sound range is printed", code == 0 && bytes.Equal(sound, head), true)
		report, _, code := cluster.Run(t, "fsck")
		if line := fmt.Sprintf("lost %d-%d %q", len(head), len(head)+len(lost)-1, name); code != 8 || !strings.Contains(strings.Join(strings.Fields(string(report)), " "), line) {
			t.Errorf("fsck exits with %d, and should say %s:\n%s", code, line, report)
		}
	}
	var report client.FsckReport
	printed, _, _ := cluster.Run(t, "fsck", "--json")
	if err := json.Unmarshal(printed, &report); err != nil || report.Unreadable == nil || len(report.Unreadable.Files) != len(heads) {
		t.Errorf("fsck printed %s (%v)", printed, err)
	}

	b.put("short", lost)
	b.want("short", lost)
	must(b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("long")}))(t)
	equal(t, "the unreadable files", must(program.Fsck(t.Context()))(t).Unreadable, nil)
}
