package faults

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// Users fill the stores, and another program takes the last byte of one. Then all nodes restart, and the users delete most of their files.
func TestAFullClusterMakesRoomAfterARestart(t *testing.T) {
	const pieceBytes = 4 << 20
	d := newDrill(t, testcluster.Options{Stores: 3})
	d.mountSmallDisks(128 << 20)
	d.run(func() {
		var saved []string
		put := func(key string) bool {
			answer := d.askUnlessFull("PUT", testcluster.FilePath(key), testcluster.Content(key, pieceBytes), "Idempotency-Key: put")
			if answer.Status == http.StatusOK {
				saved = append(saved, key)
			}
			return answer.Status == http.StatusOK
		}
		wantSaved := func() {
			for _, key := range saved {
				d.ask(d.cluster.Gateway(1), "GET", testcluster.FilePath(key), "").Want(t, http.StatusOK).WantBody(t, testcluster.Content(key, pieceBytes))
			}
		}
		d.strike(&history.Fault{Kind: "full stores, and a restart of all"}, func() {
			for put(fmt.Sprint("piece-", len(saved))) {
			}
			d.takeLastByte(d.cluster.Role("store")[0])
			d.killFor(0, d.cluster.Nodes...)()
			wantSaved()
			kept := len(saved) / 4
			for _, key := range saved[kept:] {
				d.ask(d.cluster.Gateway(0), "DELETE", testcluster.FilePath(key), "", "Idempotency-Key: delete").Want(t, http.StatusNoContent)
			}
			saved = saved[:kept]
			if !poll(testcluster.ReclaimDeadline, func() bool { return put("later") }) {
				t.Fatalf("most files were deleted, and the cluster is still full: %v", d.anyStatus().Problems)
			}
			wantSaved()
		})
	})
}

// takeLastByte fills a store's disk with a file that is not Quarry's.
func (d *drill) takeLastByte(store *node) {
	ballast, err := os.Create(filepath.Join(store.Dir, "ballast"))
	must(d.t, err)
	defer ballast.Close()
	for page := make([]byte, 4096); err == nil; {
		_, err = ballast.Write(page)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		d.t.Fatal(err)
	}
}

// mountSmallDisks restarts the stores of an empty cluster, each on a file system of its own.
func (d *drill) mountSmallDisks(bytes int) {
	for _, store := range d.cluster.Role("store") {
		store.Kill(d.t)
		if err := syscall.Mount("tmpfs", store.Dir, "tmpfs", 0, fmt.Sprint("size=", bytes)); err != nil {
			d.t.Skip("this drill needs the right to mount:", err)
		}
		d.t.Cleanup(func() { _ = syscall.Unmount(store.Dir, syscall.MNT_DETACH) })
		store.Restart(d.t)
	}
	d.cluster.WaitHealthy(d.t)
}

// askUnlessFull repeats a write until it gets 200 or 507.
func (d *drill) askUnlessFull(method, target string, body []byte, headers ...string) (answer testcluster.Answer) {
	if !poll(testcluster.Timeout, func() bool {
		answer = d.cluster.Gateway(0).Do(d.t, method, target, body, headers...)
		return answer.Status == http.StatusOK || answer.Status == http.StatusInsufficientStorage
	}) {
		d.t.Fatal(answer)
	}
	return answer
}
