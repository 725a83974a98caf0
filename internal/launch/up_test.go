package launch_test

import (
	"bufio"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
	"fernhill.example/quarry/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// usedFolder holds a cluster that is not running.
func usedFolder(t *testing.T) (launch.Options, *testcluster.Cluster) {
	t.Helper()
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Meta: 1, Stores: 3, Shards: 2})
	cluster.Stop(t, syscall.SIGTERM)
	return launch.Options{Program: testcluster.Binary(t), Dir: cluster.Dir}, cluster
}

// wantStopped checks that no node has its identity any more.
func wantStopped(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		lock, err := launch.Lock(t.Context(), config.IdentityDir(cluster.Dir, node.Name))
		check(t, err)
		check(t, lock.Close())
	}
}

func TestNodesOutliveAKilledUpAndAreAdopted(t *testing.T) {
	options, used := usedFolder(t)
	first := exec.CommandContext(t.Context(), options.Program, "up", "--dir", options.Dir)
	first.Env = append(os.Environ(), "HOME="+t.TempDir(), "XDG_CONFIG_HOME=")
	output, err := first.StdoutPipe()
	check(t, err)
	check(t, first.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	check(t, err)
	before, err := client.LoadCluster(filepath.Join(options.Dir, launch.ClusterFile))
	check(t, err)

	if _, err := launch.Up(t.Context(), options); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("a second up on the same folder: %v", err)
	}
	check(t, first.Process.Kill())
	_ = first.Wait() // It was killed.

	check(t, syscall.Kill(before.Nodes[0].PID, syscall.SIGSTOP))
	cluster, err := launch.Up(t.Context(), options)
	check(t, err)
	for index, node := range cluster.Description.Nodes {
		if node.PID != before.Nodes[index].PID {
			t.Errorf("%s is process %d, and was %d", node.Name, node.PID, before.Nodes[index].PID)
		}
	}
	check(t, syscall.Kill(before.Nodes[1].PID, syscall.SIGSTOP))
	check(t, cluster.Stop(t.Context()))
	wantStopped(t, used)
}

func TestANodeThatCannotStartIsNamed(t *testing.T) {
	options, used := usedFolder(t)
	check(t, os.Remove(filepath.Join(config.IdentityDir(options.Dir, "store-2"), "node.key")))
	_, err := launch.Up(t.Context(), options)
	if err == nil || !strings.Contains(err.Error(), "store-2 ended") || !strings.Contains(err.Error(), "node.key") {
		t.Errorf("got %v", err)
	}
	wantStopped(t, used)
}

func TestATakenPortFoundsNothing(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	options := launch.Options{Dir: t.TempDir(), Listen: listener.Addr().String(), Meta: 1, Stores: 3, Gateways: 1}
	if _, err := launch.Up(t.Context(), options); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("got %v", err)
	}
	if _, err := config.LoadAuthority(options.Dir); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the folder is bound to those ports: %v", err)
	}
}
