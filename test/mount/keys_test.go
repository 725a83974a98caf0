//go:build tools

package mount_test

import (
	"encoding/json"
	"testing"
)

func TestAKeyMountsItsPrefix(t *testing.T) {
	cluster := shared.Get(t)
	created := host{t: t, dir: t.TempDir()}.shell(quarry(t, cluster) + " key create team --right write --bucket default --for 1d --json --prefix " + t.Name() + "/")
	var key struct{ Token string }
	check(t, json.Unmarshal([]byte(created), &key))
	t.Setenv("QUARRY_TOKEN", key.Token)
	mount(t, cluster).want("mkdir d; echo one >>d/f; mv d/f g; ln g h; rmdir d; cat h; ls; rm g h", "one\ng\nh\n")
}
