//go:build tools

package mount_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestDfShowsNoMoreRoomThanTheQuotaAndTheStoresLeave(t *testing.T) {
	const quota, used, block = 100 << 20, 8 << 20, 4096
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2})
	local := host{t: t, dir: t.TempDir()}
	created := local.shell(quarry(t, cluster) + " key create writer --right write --bucket default --json")
	var key struct{ Token string }
	check(t, json.Unmarshal([]byte(created), &key))
	cluster.File(t, t.Name()+"/f").Put(make([]byte, used))
	var disk, shown syscall.Statfs_t
	check(t, syscall.Statfs(cluster.Dir, &disk))
	t.Setenv("QUARRY_TOKEN", key.Token)
	h, readOnly := mount(t, cluster), mount(t, cluster, "--read-only")
	wantFree := func(least, most uint64) {
		t.Helper()
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			check(t, syscall.Statfs(h.dir, &shown))
			if free := shown.Bavail * block; free < least || free > most || (shown.Blocks-shown.Bfree)*block != used {
				return fmt.Errorf("%d of %d bytes are free", free, shown.Blocks*block)
			}
			return nil
		})
	}
	wantFree(1, uint64(len(cluster.Nodes))*disk.Blocks*uint64(disk.Bsize)/3)
	cluster.Admin(0).Do(t, http.MethodPut, "/v1/buckets/default", fmt.Appendf(nil, `{"quota_bytes": %d}`, quota)).Want(t, http.StatusOK)
	wantFree(quota-used, quota-used)
	if check(t, syscall.Statfs(readOnly.dir, &shown)); shown.Bavail != 0 {
		t.Errorf("a read-only mount has %d free blocks", shown.Bavail)
	}
}

func TestDfShowsAKeyWithAPrefixNoLengthOfOthersFiles(t *testing.T) {
	const quota, block = 100 << 20, 4096
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2})
	created := host{t: t, dir: t.TempDir()}.shell(quarry(t, cluster) + " key create team --right write --bucket default --json --prefix " + t.Name() + "/")
	var key struct{ Token string }
	check(t, json.Unmarshal([]byte(created), &key))
	cluster.File(t, "others").Put(make([]byte, 5<<20+3*block))
	cluster.Admin(0).Do(t, http.MethodPut, "/v1/buckets/default", fmt.Appendf(nil, `{"quota_bytes": %d}`, quota)).Want(t, http.StatusOK)
	t.Setenv("QUARRY_TOKEN", key.Token)
	h := mount(t, cluster)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		var shown syscall.Statfs_t
		if check(t, syscall.Statfs(h.dir, &shown)); shown.Bavail*block != 88<<20 || shown.Blocks != shown.Bavail {
			return fmt.Errorf("%d of %d bytes are free", shown.Bavail*block, shown.Blocks*block)
		}
		return nil
	})
}
