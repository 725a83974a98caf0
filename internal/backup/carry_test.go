package backup

import (
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestAFileThatARecoveryBringsBackGetsItsLastGoodVersion(t *testing.T) {
	w := newWorld(t)
	c := w.resume()
	for _, files := range []map[string]string{{"default/a": "good"}, {"default/b": "other"}, {"default/b": "other, longer"}} {
		must(t, w.round(c, files))
	}
	r := &round{Job: &Job{Archive: c.archive, chain: c}}
	// The second has a name that a file had which is still there, as after a rotation.
	must(t, r.carryUnread(t.Context(), []*client.Exported{
		{Content: client.Content{FileID: 'a'}}, {Content: client.Content{FileID: 'c'}, Description: client.Description{Names: []string{"default/b"}}},
	}))
	must(t, c.save(t.Context(), pointKind, header{Cluster: "test"}))
	must(t, w.prune(w.store, Retention{Last: 1}))
	if _, files, _ := w.read(time.Time{}); files["default/a"] != "good" || len(files) != 2 {
		t.Errorf("it has %q", files)
	}
}
