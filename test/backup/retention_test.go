package backup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

func TestARestoreBringsRetentionsAndBreaksNone(t *testing.T) {
	c, bucket := begin(t)
	must(t, c.SetBucketRules(t.Context(), bucket, []client.Rule{{Prefix: "ruled/", RetainSeconds: 72 * 3600}}))
	for prefix, own := range map[string]time.Duration{bucket + "/ruled/": 0, bucket + "/former/": 72 * time.Hour} {
		sparse := oldFile([]byte("end"), prefix+"sparse")
		sparse.Size, sparse.Holes = 1<<30+3, []client.ByteRange{{Length: 1 << 30}}
		files, want := []restore.File{sparse, oldFile([]byte("wired 900"), prefix+"small"), oldFile(make([]byte, 2*mib), prefix+"large", prefix+"link")}, map[string]restore.Result{}
		for i := range files {
			if own != 0 { // Only the retention has kept it alive.
				files[i].Lifetime = client.Lifetime{TTL: time.Second, Retention: own}
			}
			for _, name := range files[i].Names {
				want[name] = restore.Restored
			}
		}
		wantRestore(t, restore.IntoCluster(c, restore.Keep), want, files...)
		for name := range want {
			file := c.File(bucket, name[len(bucket)+1:])
			if found, _ := file.Stat(t.Context()); !found.RetainedUntil.Equal(sparse.Modified.Add(72*time.Hour)) || !errors.Is(file.Delete(t.Context()), client.ErrRetained) {
				t.Errorf("%s is %+v", name, found)
			}
		}
		forged, grown := oldFile([]byte("wired 100"), prefix+"small"), oldFile([]byte("end and more"), prefix+"sparse")
		grown.Size, grown.Holes, grown.Lifetime = 1<<30+12, sparse.Holes, files[0].Lifetime
		grown.Size, grown.Holes = grown.Size+8*mib, append(slices.Clip(grown.Holes), client.ByteRange{Offset: grown.Size, Length: 8 * mib})
		wantRestore(t, restore.IntoCluster(c, restore.Overwrite), map[string]restore.Result{prefix + "small": restore.Failed, prefix + "sparse": restore.Restored}, forged, grown)
		if _, content := export(t, c, prefix+"small"); string(content) != "wired 900" {
			t.Errorf("the file holds %q", content)
		}
	}
}
