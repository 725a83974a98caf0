//go:build tools

package ffmpeg

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// slowLink returns an address that leads to the target at 100 Mbit/s. As on a real link, what has not
// yet been sent waits in the sender's kernel.
func slowLink(t *testing.T, target string) string {
	const packetBytes, bytesPerSecond = 32 << 10, 100_000_000 / 8
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	carry := func(near *net.TCPConn) {
		defer near.Close()
		far, err := net.Dial("tcp", target)
		if err != nil {
			log.Print("the link cannot reach the gateway: ", err)
			return
		}
		defer far.Close()
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			_, _ = io.Copy(near, far)
			_, _ = io.Copy(io.Discard, far) // The link itself must cause no reset.
		}()
		_ = near.SetReadBuffer(2 * packetBytes)
		for err == nil {
			_, err = io.CopyN(struct{ io.Writer }{far}, near, packetBytes)
			time.Sleep(packetBytes * time.Second / bytesPerSecond)
		}
		if !errors.Is(err, io.EOF) { // ffmpeg sees only a reset, and cannot say which side it came from.
			log.Print("the link to ", target, " has broken: ", err)
		}
		_ = far.(*net.TCPConn).CloseWrite()
		<-answered
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go carry(near.(*net.TCPConn))
		}
	}()
	return listener.Addr().String()
}

// Early in the stream, the gateway stands still for a second.
func TestAPersistentUploadOverHTTPSOutlastsAHiccup(t *testing.T) {
	dir, source := t.TempDir(), filepath.Join(t.TempDir(), "v.mp4")
	run(t, "", "-f lavfi -i testsrc2=size=640x360:rate=25:duration=40 -c:v libx264 -preset ultrafast -g 25 -b:v 4M", source)
	arguments := "-i " + source + " -c copy -f hls -hls_list_size 0 -hls_time 2"
	run(t, dir, arguments, "v.m3u8")
	written, err := os.ReadDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	// A gateway gets HTTPS unless "quarry init" knows its address for a loopback one.
	for scheme, bind := range map[string]string{"http": "127.0.0.1", "https": "LOCALHOST"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Deploy(t, "{host: 127.0.0.1, bind: "+bind+", roles: [meta, meta, meta, store, store, store, gateway]}")
			link, gateway := slowLink(t, strings.TrimPrefix(cluster.Gateways[0], scheme+"://")), cluster.Node("gateway-1").PID()
			defer func() { // A gateway that is killed from outside resets its connections too, and logs nothing.
				if !cluster.Node("gateway-1").Running() {
					t.Error("the gateway's process has ended")
				}
			}()
			for stream := range 2 {
				hiccup := time.AfterFunc(1500*time.Millisecond, func() {
					_ = syscall.Kill(gateway, syscall.SIGSTOP)
					time.Sleep(time.Second)
					_ = syscall.Kill(gateway, syscall.SIGCONT)
				})
				defer hiccup.Stop()
				run(t, "", "-readrate 5 "+arguments+" -http_persistent 1 -method PUT", "-headers", "Authorization: Bearer "+cluster.Token+"\r\n",
					scheme+"://"+link+testcluster.FilePath(fmt.Sprint(stream, "/v.m3u8")))
				for _, file := range written {
					want, err := os.ReadFile(filepath.Join(dir, file.Name()))
					if err != nil {
						t.Fatal(err)
					}
					testcluster.Eventually(t, 30*time.Second, func() error {
						if cat := cluster.Invoke(t, "cat", fmt.Sprint("default/", stream, "/", file.Name())); !cat.Succeeds() || cat.Output() != string(want) {
							return fmt.Errorf("over %s, ffmpeg exits with 0, and %s is missing or outdated", scheme, file.Name())
						}
						return nil
					})
				}
			}
		})
	}
}

func TestDeletedSegmentsStayDeletedOverHTTPS(t *testing.T) {
	source := filepath.Join(t.TempDir(), "v.mp4")
	run(t, "", "-f lavfi -i testsrc2=size=640x360:rate=25:duration=40 -c:v libx264 -preset ultrafast -g 25 -b:v 1M", source)
	cluster := testcluster.Deploy(t, "{host: 127.0.0.1, bind: LOCALHOST, roles: [meta, store, store, store, gateway]}")
	for stream, options := range []string{window, window + " -http_persistent 1", dash, dash + " -http_persistent 1"} {
		written, err := os.ReadDir(upload(t, source, options, cluster.Token, cluster.Gateways[0]+testcluster.FilePath(fmt.Sprint(stream, "/v.list"))))
		if err != nil {
			t.Fatal(err)
		}
		testcluster.Eventually(t, 30*time.Second, func() error {
			ls := cluster.Invoke(t, "ls", fmt.Sprint("default/", stream, "/"))
			ls.Must(t)
			isMissing := func(file os.DirEntry) bool { return !strings.Contains(ls.Output(), file.Name()) }
			if slices.ContainsFunc(written, isMissing) || strings.Count(ls.Output(), "\n") != len(written) {
				return fmt.Errorf("with %s, ffmpeg wrote %v, and the cluster has\n%s", options, written, ls.Output())
			}
			return nil
		})
	}
}
