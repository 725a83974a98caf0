//go:build tools

package mount_test

import (
	"encoding/json"
	"os"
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

func TestOtherUsersOnlyRead(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	h := mount(t, shared.Get(t), "--allow-other")
	h.shell("mkdir d; echo kept >f; touch -d @1000 d f")
	h.want(`setpriv --reuid 65534 --regid 65534 --clear-groups bash 3>>inherited 2>/dev/null <<'END'
		cat f; ls; echo line >&3
		for call in ': >>f' ': >new' 'exec 4<>f' 'rm -f f' 'mv f g' 'ln f g' 'mkdir e' 'rmdir d' 'mv d e' 'touch f' 'touch d' 'chmod 666 f' 'test -w f' 'test -w d' \
			'perl -e "truncate q(f), 0 or die"' 'perl -MFcntl -e "sysopen F, q(f), O_RDONLY|O_TRUNC or die"'; do
			if (eval "$call"); then echo "$call"; fi
		done
END`, "kept\nd\nf\ninherited\n")
	h.want("ls | xargs; cat f inherited; stat -c %Y d f", "d f inherited\nkept\nline\n1000\n1000\n")
}
