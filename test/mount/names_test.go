//go:build tools

package mount_test

import (
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestANameLeadsToItsPresentFile(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	for name, change := range map[string]func(string) error{
		"write":    func(path string) error { return os.WriteFile(path, []byte("tuesday"), 0o644) },
		"truncate": func(path string) error { return os.Truncate(path, 1) },
		"touch":    func(path string) error { return os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)) },
		"link":     func(path string) error { return os.Link(path, path+".link") },
	} {
		stored := cluster.File(t, t.Name()+"/"+name)
		check(t, os.WriteFile(h.path(name), []byte("monday"), 0o644))
		stored.Post("?rename=" + stored.Beside(".1").Argument())
		stored.Put(nil)
		before, err := describe(os.Stat(h.path(name + ".1")))
		check(t, err)
		version := stored.Beside(".1").Head()
		check(t, change(h.path(name)))
		stored.Beside(".1").WantContent([]byte("monday")).WantSameVersion(t, version)
		if after, err := describe(os.Stat(h.path(name + ".1"))); after != before {
			t.Errorf("after %s, the rotated file has %s: %v", name, after, err)
		}
	}
}

func TestAnOpenFileCanBeOpenedAgainAfterAnotherHostsRename(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	a.want(fmt.Sprintf(`exec 3>>log; mv %s %s; echo one >>/dev/fd/3; ln log.1 twin; rm log.1; echo two >>/dev/fd/3; cat /dev/fd/3 twin`,
		b.path("log"), b.path("log.1")), "one\ntwo\none\ntwo\n")
}

func TestAnOpenFileSurvivesAMoveOutOfTheMount(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, bucket := mount(t, cluster), fmt.Sprint("archive-", time.Now().UnixNano())
	h.shell(quarry(t, cluster) + " bucket create " + bucket)
	log, name := h.appender("log"), "default/"+t.Name()+"/log"
	for _, next := range []string{"default/" + t.Name() + "-archive/log", bucket + "/log"} {
		h.shell(quarry(t, cluster) + " mv " + name + " " + next)
		name = next
		write(t, log, "line\n")
		check(t, log.Sync())
	}
	cluster.Gateway(0).Do(t, http.MethodGet, "/v1/files/"+name, nil).WantBody(t, []byte("line\nline\n"))
}

func TestALinkTooManyHasItsErrno(t *testing.T) {
	t.Parallel()
	mount(t, shared.Get(t)).want(`: >0; perl -e '1 while link 0, ++$n; print $n if $!{EMLINK}'`, "256")
}

func TestARenameBetweenTwoNamesOfAFileKeepsBoth(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	h.shell("mkdir d; echo kept >f; ln f g; ln f d/h")
	for _, name := range []string{"g", "d/h"} {
		check(t, syscall.Rename(h.path("f"), h.path(name)))
		h.want("stat -c %h f; cat f "+name, "3\nkept\nkept\n")
	}
}
