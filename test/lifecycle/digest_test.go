package lifecycle_test

import (
	"slices"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The case "tier" is JuiceFS 7111, where tiering raced compaction.
func TestChangedInputRefusesTheSwap(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	changes := []struct {
		input  string
		change func(file testcluster.File, content []byte) []byte
	}{
		{"extents", func(file testcluster.File, content []byte) []byte {
			file.Must("PATCH", "?offset=5", []byte("new"))
			return slices.Concat(content[:5], []byte("new"), content[8:])
		}},
		{"size", func(file testcluster.File, content []byte) []byte {
			file.Post("?truncate=8000000")
			return content[:8000000]
		}},
		{"write time", func(file testcluster.File, content []byte) []byte {
			file.Must("PATCH", "?offset=0", content[:logPieceBytes])
			return content
		}},
		{"creation time", func(file testcluster.File, content []byte) []byte {
			file.Put(content, "Quarry-TTL: 3600")
			return content
		}},
		{"longer expiry", post("?expiry", "Quarry-TTL: 7200")},
		{"shorter expiry", post("?expiry", "Quarry-TTL: 3000")},
		{"no expiry", post("?expiry", "Quarry-TTL: none")},
		{"anchor", post("?expiry", "Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified")},
		{"links", post("?link=default/second-name")},
		{"tier", post("?tier=cold")},
	}
	kept := sample{}
	var keptBytes int
	for _, c := range changes {
		t.Run(c.input, func(t *testing.T) {
			repack := freezeRequestedRepack(t, cluster, c.input, "Quarry-TTL: 3600")
			defer repack.node.Resume(t)
			content := c.change(repack.file, repack.content)
			version, extents := repack.file.Head(), repack.file.Layout().Extents

			repack.node.Resume(t)
			repack.outcome().WantError(t, 409, "inputs_changed")
			repack.file.WantContent(content).WantSameVersion(t, version)
			if !sameChunks(repack.file.Layout().Extents, extents) {
				t.Error("a refused swap changed the layout")
			}
			kept[repack.file.Key] = content
			keptBytes += logBytes
		})
	}
	cluster.WaitStatus(t, "a count of the refusals", func(s testcluster.Status) bool {
		return s.Repack.Refused >= int64(len(changes)) && len(s.Repack.RefusedByCause) > 0
	})
	// With repacking paused, dead space in shared slabs stays; all else must go.
	wantSound(t, cluster)
	wantDiskFor(t, cluster, keptBytes+int(cluster.Fsck(t).DeadBytes)/copies)
	kept.want(t, cluster)
}

func post(query string, headers ...string) func(testcluster.File, []byte) []byte {
	return func(file testcluster.File, content []byte) []byte {
		file.Post(query, headers...)
		return content
	}
}

func TestAppendBehindARepackIsKept(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	for _, headers := range [][]string{nil, {"Quarry-TTL: 3600"}} {
		repack := freezeRequestedRepack(t, cluster, "log", headers...)
		version := repack.file.Append([]byte("behind"))
		repack.node.Resume(t)
		repack.outcome().Want(t, 200)
		after := repack.file.WantContent(append(repack.content, "behind"...)).WantSameVersion(t, version)
		if pieces := after.Int(t, "Quarry-Extents"); pieces > settledPieces(logBytes) {
			t.Errorf("%d pieces after the repack", pieces)
		}
	}
}

func TestRepackOfADeletedFileDoesNotTouchItsSuccessor(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	repack := freezeRequestedRepack(t, cluster, "log")
	repack.file.Delete()
	successor := repack.file.Put([]byte("successor"))
	repack.node.Resume(t)
	if answer := repack.outcome(); answer.Status != 409 && answer.Status != 404 {
		t.Errorf("%v, want a refusal", answer)
	}
	repack.file.WantContent([]byte("successor")).WantSameVersion(t, successor)
}
