//go:build tools

package mount_test

import (
	"bufio"
	"fmt"
	"os"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func TestProgramsCopyAndSearchTrees(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	local := host{t: t, dir: t.TempDir()}
	local.shell(`mkdir -p 'a b/ü/empty'; seq 900000 >long; echo needle >'a b/ü/50% + #1?'; ln long 'a b/linked'; : >nothing; touch -d '2001-02-03 04:05:06.789' long 'a b'`)
	a.shell(fmt.Sprintf("cp -a %[1]s cp; rsync -aH %[1]s/ rsync; mkdir tar; tar -cC %[1]s . | tar -xC tar", local.dir))
	const describe = `find . -type f -printf '%p %s %n %Ts\n' -o -print | sort`
	for _, copied := range []string{"cp", "rsync", "tar"} {
		b.shell("diff -r " + copied + " " + local.dir)
		b.want("cd "+copied+"; "+describe, local.shell(describe))
	}
	b.want("rsync -rtHiO "+local.dir+"/ rsync", "")
	b.want("grep -r needle . | wc -l", "3\n")
	b.want("tar -czf all.tgz tar; tar -xzOf all.tgz tar/long 'tar/a b/linked' | wc -l", "900000\n")
	b.want("rm -r *; ls -A", "")
}

func TestTailFollowsAnotherHostThroughLogrotate(t *testing.T) {
	t.Parallel()
	a, b := mount(t, shared.Get(t)), mount(t, shared.Get(t))
	a.shell("touch app.log")
	tail := b.command("exec tail -n +1 -F app.log")
	pipe, err := tail.StdoutPipe()
	check(t, err)
	check(t, tail.Start())
	patience := time.AfterFunc(testcluster.Timeout, func() { _ = tail.Process.Kill() })
	defer func() { patience.Reset(0); _ = tail.Wait() }()
	lines := bufio.NewScanner(pipe)
	log := func(line string) {
		t.Helper()
		if a.shell("echo " + line + " >>app.log"); !lines.Scan() || lines.Text() != line {
			t.Fatalf("tail prints %q, want %q", lines.Text(), line)
		}
	}
	settings := t.TempDir() + "/logrotate.conf"
	for _, way := range []string{"create", "copytruncate"} {
		log("first")
		log("before-" + way)
		check(t, os.WriteFile(settings, fmt.Appendf(nil, "%s {\nrotate 5\ncompress\n%s\n}\n", a.path("app.log"), way), 0o600))
		a.want(fmt.Sprintf("/usr/sbin/logrotate -f -s %[1]s.state %[1]s", settings), "")
	}
	log("last")
	b.want("zcat -f app.log.2.gz app.log.1.gz app.log | xargs", "first before-create first before-copytruncate last\n")
}

func TestFFmpegWritesWhatItWouldWriteToADisk(t *testing.T) {
	t.Parallel()
	const record = `ffmpeg -nostdin -loglevel error -f lavfi -i testsrc2=duration=3 -threads 1 -c:v mpeg4 -g 25 -movflags faststart clip.mp4
		ffmpeg -nostdin -loglevel error -i clip.mp4 -c copy -hls_time 1 index.m3u8`
	a, b, local := mount(t, shared.Get(t)), mount(t, shared.Get(t)), host{t: t, dir: t.TempDir()}
	a.shell(record)
	local.shell(record)
	b.shell("diff -r . " + local.dir)
}
