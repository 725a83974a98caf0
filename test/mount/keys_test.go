//go:build tools

package mount_test

import (
	"encoding/json"
	"fmt"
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
	h.want("ls | xargs; cat f inherited; stat -c %Y f", "d f inherited\nkept\nline\n1000\n")
}

func TestNoModeSeemsToShutOutUsersWhoStillGetIn(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	h, local := mount(t, shared.Get(t), "--allow-other"), host{t: t, dir: t.TempDir()}
	local.shell("umask 022; mkdir tree; echo copied >tree/f")
	h.want(fmt.Sprintf(`umask 022; mkdir d; echo plain >f; cp -a %[1]s/tree cp; rsync -a %[1]s/tree/ rsync; mkdir tar; tar -cC %[1]s tree | tar -xC tar
		for call in '600 f' '640 f' '400 f' '700 d' 'o-x d'; do if chmod $call 2>/dev/null; then echo $call; fi; done; chmod 666 f; chmod +x f
		(umask 077; echo secret >secret; mkdir vault; echo secret >opened); echo secret >vault/f; chmod 600 secret; chmod 644 opened
		ls -lR >/dev/null; stat -c %%a f d secret vault opened | xargs`, local.dir), "644 755 600 700 644\n")
	h.want(`setpriv --reuid 65534 --regid 65534 --clear-groups bash 2>/dev/null <<'END'
		cat f cp/f rsync/f tar/tree/f opened
		for call in 'cat secret' 'test -r secret' 'cat vault/f' 'ls vault' 'cd vault'; do
			if (eval "$call"); then echo "$call"; fi
		done
END`, "plain\ncopied\ncopied\ncopied\nsecret\n")
	mount(t, shared.Get(t)).shell("chmod 600 f")
}

func TestWhatIsCreatedPrivateIsSoOnEveryMount(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	first := mount(t, shared.Get(t), "--allow-other")
	first.shell(`umask 077; mkdir vault shared; for name in secret opened; do echo $name >$name; done; echo rewritten >secret; touch -d @1000 opened
		umask 022; echo secret >vault/f; echo shared >shared/f`)
	check(t, first.stop())
	mount(t, shared.Get(t)).shell("ls -l >/dev/null; chmod 644 opened; chmod 755 shared")
	for _, before := range []string{":", "ls -l >/dev/null"} {
		h := mount(t, shared.Get(t), "--allow-other")
		h.want(fmt.Sprintf(`setpriv --reuid 65534 --regid 65534 --clear-groups bash 2>/dev/null <<'END'
			%s; cat secret vault/f; ls vault; cat opened shared/f
END`, before), "opened\nshared\n")
		h.want("cat secret; stat -c %a secret vault opened shared | xargs; stat -c %Y opened", "rewritten\n600 700 644 755\n1000\n")
	}
}

func TestFilesThatAreOnlyToBeReadAreCopiedForOtherUsers(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	h, local := mount(t, shared.Get(t), "--allow-other"), host{t: t, dir: t.TempDir()}
	local.shell("mkdir tree; echo copied >tree/f; chmod 444 tree/f; chmod 555 tree")
	h.want(fmt.Sprintf(`umask 022; cp -a %[1]s/tree cp; for turn in 1 2; do rsync -a %[1]s/tree/ rsync; done; tar -cC %[1]s tree | tar -x
		setpriv --reuid 65534 --regid 65534 --clear-groups cat cp/f rsync/f tree/f`, local.dir), "copied\ncopied\ncopied\n")
}
