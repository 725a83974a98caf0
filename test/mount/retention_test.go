//go:build tools

package mount_test

import (
	"net/http"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestARetainedFileOnlyGrowsThroughAMount(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2})
	rule := func(prefix string) string { return `{"prefix": "` + t.Name() + prefix + `", "retain_seconds": 3600}` }
	cluster.Admin(0).Do(t, http.MethodPut, "/v1/buckets/default", []byte(`{"rules": [`+rule("/kept/")+", "+rule("/mixed/kept")+`]}`)).Want(t, http.StatusOK)
	h := mount(t, cluster)
	h.shell("umask 022; mkdir kept; echo wired 900 > kept/log; echo more >> kept/log; touch kept/log; echo forged > other; cp -p other kept/copy")
	for _, script := range []string{
		"rm kept/log", "mv kept/log out", "mv other kept/log", "mv kept moved", "mv kept moved", "ln kept/log link", "cp other kept/log", "truncate -s 5 kept/log",
		"echo 1 | dd of=kept/log bs=1 seek=6 count=1 conv=notrunc,fsync", "sed -i s/9/1/ kept/log",
	} {
		if output, err := h.command("export LC_ALL=C; " + script).CombinedOutput(); err == nil || !strings.Contains(string(output), "Operation not permitted") {
			t.Errorf("%s ends with %v: %s", script, err, output)
		}
	}
	h.shell("mkdir mixed; echo > mixed/free; echo > mixed/kept")
	h.want("(LC_ALL=C mv mixed split 2>&1 || true) | grep -c 'not permitted'; ls mixed; test ! -e split", "1\nfree\nkept\n")
	h.shell("mkdir new; echo line > new/log; mv new kept/first")
	if listing := h.shell(quarry(t, cluster) + " ls -r default/"); strings.Contains(listing, "renaming") {
		t.Errorf("a claim is left:\n%s", listing)
	}
	h.want("stat -c %a kept/copy; chmod 600 kept/copy; stat -c %a kept/copy", "644\n600\n")
	h.shell("for end in 1 9; do rm -f sparse; echo a >sparse; truncate -s 2M sparse; echo b >>sparse; truncate -s +${end}0K sparse; cp --sparse=always sparse kept/$end; cmp sparse kept/$end; done")
	h.want("echo last >> kept/log; cat kept/log kept/copy", "wired 900\nmore\nlast\nforged\n")
}
