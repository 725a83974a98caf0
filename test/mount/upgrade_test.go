//go:build tools

package mount_test

import (
	"fmt"
	"os"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestMountsOfBothReleasesWorkThroughAnUpgrade(t *testing.T) {
	old, present := testcluster.LastRelease(t), testcluster.Binary(t)
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Program: old})
	hosts := []host{mountAs(t, old, cluster, nil), mount(t, cluster)}
	logs := []*os.File{hosts[0].appender("log"), hosts[1].appender("log")}
	stored, content := cluster.File(t, t.Name()+"/log"), ""
	logFromBoth := func(stage string) {
		t.Helper()
		for i, log := range logs {
			line := fmt.Sprintln(stage, i)
			write(t, log, line)
			check(t, log.Sync())
			content += line
		}
		stored.WantContent([]byte(content))
	}
	work := func(stage string) {
		t.Helper()
		t.Log("the stage is", stage)
		rotated := cluster.File(t, t.Name()+"/log."+stage)
		stored.Post("?rename=" + rotated.Argument())
		stored = rotated
		logFromBoth(stage)
		for i, a := range hosts {
			b, top := hosts[1-i], fmt.Sprint(stage, i)
			a.shell("mkdir " + top + "; cd " + top + `; mkdir -p d/sub d/empty; seq 400000 >d/long
				echo abcdef >d/f; printf X | dd of=d/f bs=1 seek=1 conv=notrunc; truncate -s 4 d/f
				echo ! | dd of=d/f oflag=append,sync conv=notrunc; ln d/f d/sub/linked; mv d/f d/g; touch -d @1000 d/g; mv d e`)
			b.want("cd "+top+"; find * | sort | xargs; seq 400000 | cmp - e/long; cat e/sub/linked; stat -c '%h %Y' e/g",
				"e e/empty e/g e/long e/sub e/sub/linked\naXcd!\n2 1000\n")
			b.want("cd "+top+"; rm -r e; ls -A", "")
		}
		// Only the present mount follows a file out of its prefix.
		leaving, outside := hosts[1].appender("leaving"), cluster.File(t, "outside/"+stage)
		cluster.File(t, t.Name()+"/leaving").Post("?rename=" + outside.Argument())
		write(t, leaving, stage)
		check(t, leaving.Close())
		outside.WantContent([]byte(stage))
	}

	work("old")
	for _, node := range cluster.Nodes {
		node.Install(t, present)
		cluster.WaitHealthy(t)
		logFromBoth(node.Name)
	}
	work("installed")
	cluster.UseProgram(present)
	if _, said, code := cluster.Run(t, "upgrade", "finish"); code != 0 {
		t.Fatalf("the upgrade does not finish: %s", said)
	}
	work("finished")
}
