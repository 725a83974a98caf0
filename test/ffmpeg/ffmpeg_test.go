//go:build tools

// Package ffmpeg has Debian's ffmpeg upload HLS and DASH streams: make test-tools. It sends each
// file and hangs up without waiting for the answer, so it never learns of a failure.
package ffmpeg

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

func run(t *testing.T, dir, arguments string, more ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields("-nostdin -loglevel error "+arguments), more...)...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
}

const all, window, dash = "-f hls -hls_list_size 0", "-f hls -hls_time 1 -hls_list_size 3 -hls_flags delete_segments", "-f dash -seg_duration 1 -window_size 3 -extra_window_size 1"

// upload has ffmpeg send a stream to a URL, and write the same to a folder.
func upload(t *testing.T, source, options, token, url string) (dir string) {
	dir, arguments := t.TempDir(), "-i "+source+" -c copy "+options
	run(t, dir, arguments, "v.list")
	send(t, arguments, token, url)
	return dir
}

func send(t *testing.T, arguments, token, url string) {
	option, key := "-headers", "Authorization: Bearer "+token+"\r\n"
	if strings.Contains(arguments, "-f dash") {
		option, key = "-http_opts", "headers='"+key+"'"
	}
	run(t, "", arguments, "-method", "PUT", option, key, url)
}

// haproxy returns an address that leads to the target through haproxy. With several threads it would itself mix up the connections.
func haproxy(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	settings := filepath.Join(t.TempDir(), "haproxy.cfg")
	text := "global\n nbthread 1\n maxconn 400\nlisten quarry\n mode http\n timeout connect 5s\n timeout client 5m\n timeout server 5m\n bind fd@3\n server gateway " + target + "\n"
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", settings)
	command.ExtraFiles = []*os.File{socket}
	if err := errors.Join(os.WriteFile(settings, []byte(text), 0o600), command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // It has been killed.
	return listener.Addr().String()
}

func TestAnUploadEqualsWhatFFmpegWritesToAFolder(t *testing.T) {
	cluster, source := shared.Get(t), filepath.Join(t.TempDir(), "v.mp4")
	run(t, "", "-f lavfi -i testsrc2=size=640x360:rate=25:duration=60 -c:v libx264 -preset ultrafast -g 25 -b:v 2M", source)
	ways := map[string]string{"direct": cluster.Gateways[0], "haproxy": "http://" + haproxy(t, strings.TrimPrefix(cluster.Gateways[0], "http://"))}
	for name, options := range map[string]string{
		"direct/large":             all + " -hls_time 10",
		"direct/small":             all + " -hls_time 1",
		"direct/persistent":        all + " -hls_time 10 -http_persistent 1",
		"direct/single":            all + " -hls_time 10 -hls_flags single_file",
		"direct/window":            window,
		"direct/persistent-window": window + " -http_persistent 1",
		"direct/dash":              dash,
		"direct/persistent-dash":   dash + " -http_persistent 1",
		"haproxy/window":           window,
		"haproxy/dash":             dash,
	} {
		t.Run(name, func(t *testing.T) {
			dir := upload(t, source, options, cluster.Token, ways[filepath.Dir(name)]+testcluster.FilePath(name+"/v.list"))
			testcluster.Eventually(t, testcluster.Timeout, func() error { return compare(t, dir, cluster, name+"/") })
		})
	}
}

// compare tells how the files under a prefix differ from those of a folder.
func compare(t *testing.T, dir string, cluster *testcluster.Cluster, prefix string) error {
	written, err := os.ReadDir(dir)
	if err != nil || len(written) < 2 || len(written) < 4 && !strings.Contains(prefix, "single") {
		t.Fatalf("ffmpeg wrote %d files: %v", len(written), err)
	}
	for _, file := range written {
		want, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			t.Fatal(err)
		}
		if got := cluster.File(t, prefix+file.Name()).Do("GET", "", nil); !bytes.Equal(got.Body, want) {
			return fmt.Errorf("%v: %d bytes, want %d", got, len(got.Body), len(want))
		}
	}
	var listed struct{ Files []struct{ Key string } }
	if cluster.File(t, "").Must("GET", "?list&prefix="+prefix, nil).Decode(t, &listed); len(listed.Files) != len(written) {
		return fmt.Errorf("the folder has %d files, and the cluster %v", len(written), listed.Files)
	}
	return nil
}
