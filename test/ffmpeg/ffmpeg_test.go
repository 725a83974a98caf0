//go:build tools

// Package ffmpeg has Debian's ffmpeg upload HLS streams: make test-tools. It sends each
// file and hangs up without waiting for the answer, so it never learns of a failure.
package ffmpeg

import (
	"bytes"
	"fmt"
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

func TestHLSUploadEqualsWhatFFmpegWritesToAFolder(t *testing.T) {
	cluster, source := shared.Get(t), filepath.Join(t.TempDir(), "v.mp4")
	run(t, "", "-f lavfi -i testsrc2=size=640x360:rate=25:duration=60 -c:v libx264 -preset ultrafast -g 25 -b:v 2M", source)
	for name, options := range map[string]string{
		"large":      "-hls_time 10",
		"small":      "-hls_time 1",
		"persistent": "-hls_time 10 -http_persistent 1",
	} {
		t.Run(name, func(t *testing.T) {
			dir, arguments := t.TempDir(), "-i "+source+" -c copy -f hls -hls_list_size 0 "+options
			run(t, dir, arguments, "v.m3u8")
			playlist := cluster.File(t, name+"/v.m3u8")
			run(t, dir, arguments, "-method", "PUT", "-headers", "Authorization: Bearer "+cluster.Token+"\r\n", playlist.Gateway.URL+playlist.Path())

			written, err := os.ReadDir(dir)
			if err != nil || len(written) < 7 {
				t.Fatalf("ffmpeg wrote %d files: %v", len(written), err)
			}
			for _, file := range written {
				want, err := os.ReadFile(filepath.Join(dir, file.Name()))
				if err != nil {
					t.Fatal(err)
				}
				testcluster.Eventually(t, testcluster.Timeout, func() error {
					if got := cluster.File(t, name+"/"+file.Name()).Do("GET", "", nil); !bytes.Equal(got.Body, want) {
						return fmt.Errorf("%v: %d bytes, want %d", got, len(got.Body), len(want))
					}
					return nil
				})
			}
		})
	}
}
