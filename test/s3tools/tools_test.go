//go:build tools

// Package s3tools drives the S3 door with Debian's awscli and rclone: make test-tools.
package s3tools

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{Options: testcluster.Options{Shards: 8}}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

// shell runs programs in a folder that has a tree in "tree", with no settings but the cluster's.
type shell struct {
	t       *testing.T
	cluster *testcluster.Cluster
	dir     string
}

func newShell(t *testing.T) shell {
	t.Parallel()
	s := shell{t, shared.Get(t), t.TempDir()}
	for name, size := range map[string]int{
		"empty": 0, "small.txt": 100, "a/b/c/deep": 3000, "a/with space+plus%.csv": 10, "a/ünï&<code>": 70 << 10, "a-sibling": 1, "large": 30 << 20,
	} {
		s.write("tree/"+name, size)
	}
	for i := range 1100 { // More than a page.
		s.write("tree/many/"+time.Unix(int64(i), 0).Format("0405"), i)
	}
	return s
}

func (s shell) write(name string, size int) {
	path := filepath.Join(s.dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		s.t.Fatal(err)
	}
	if err := os.WriteFile(path, testcluster.Content(name, size), 0o600); err != nil {
		s.t.Fatal(err)
	}
}

func (s shell) try(line string) (string, error) {
	keys := s.cluster.S3
	command := exec.CommandContext(s.t.Context(), "sh", "-ec", strings.ReplaceAll(line, "aws ", "aws --endpoint-url "+keys.Endpoint+" "))
	command.Dir, command.Env = s.dir, []string{
		"PATH=/usr/bin:/bin", "HOME=" + s.dir, "LC_ALL=C.UTF-8", "AWS_DEFAULT_REGION=us-east-1", "AWS_MAX_ATTEMPTS=1",
		"AWS_ACCESS_KEY_ID=" + keys.AccessKey, "AWS_SECRET_ACCESS_KEY=" + keys.SecretKey, "RCLONE_RETRIES=1",
		"RCLONE_CONFIG_Q_TYPE=s3", "RCLONE_CONFIG_Q_PROVIDER=Other", "RCLONE_CONFIG_Q_ENV_AUTH=true", "RCLONE_CONFIG_Q_ENDPOINT=" + keys.Endpoint,
		"RCLONE_S3_UPLOAD_CUTOFF=8M", "RCLONE_TRANSFERS=16",
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

// run runs lines that must succeed, and returns what the last one printed.
func (s shell) run(lines ...string) (output string) {
	s.t.Helper()
	for _, line := range lines {
		var err error
		if output, err = s.try(line); err != nil {
			s.t.Fatalf("%s: %v\n%s", line, err, output[max(len(output)-4000, 0):])
		}
	}
	return output
}

func (s shell) want(line, part string) {
	s.t.Helper()
	if output := s.run(line); !strings.Contains(output, part) {
		s.t.Fatalf("%s printed no %q:\n%s", line, part, output)
	}
}

func TestAWSCLI(t *testing.T) {
	s := newShell(t)
	s.run("aws s3 mb s3://cli", "aws s3 sync --only-show-errors tree s3://cli/tree", "aws s3 sync --only-show-errors s3://cli/tree back", "diff -r tree back")
	s.want("aws s3 ls", " cli\n")
	s.want("aws s3 ls s3://cli/tree/", "PRE many/\n")
	s.want("aws s3api head-object --bucket cli --key tree/small.txt", "text/plain")

	s.write("tree/small.txt", 200)
	s.run("rm tree/empty", "aws s3 sync --only-show-errors --delete tree s3://cli/tree", "aws s3 mv --only-show-errors --recursive s3://cli/tree s3://cli/moved")
	s.run("aws s3 sync --only-show-errors s3://cli/moved again", "diff -r tree again")

	response, err := http.Get(strings.TrimSpace(s.run("aws s3 presign s3://cli/moved/small.txt")))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if content, err := io.ReadAll(response.Body); err != nil || string(content) != string(testcluster.Content("tree/small.txt", 200)) {
		t.Fatalf("the presigned URL gave %q, %v", content, err)
	}
	s.run("aws s3 rb --force s3://cli")
}

// The command line copies an object of this size in parts.
func TestAWSCLIChangesTheClassOfALargeObjectAndNotItsExpiry(t *testing.T) {
	s := newShell(t)
	file := s.cluster.File(t, "large")
	before := file.Put(testcluster.Content("large", 20<<20), "Quarry-TTL: 3600")
	s.run("aws s3 cp --only-show-errors --storage-class STANDARD_IA s3://default/large s3://default/large")
	s.want("aws s3api head-object --bucket default --key large", "STANDARD_IA")
	file.Head().WantSame(t, before, "Quarry-Expires-At")
}

func TestAWSCLICopiesALogThatKeepsGrowing(t *testing.T) {
	s := newShell(t)
	s.run("aws s3 cp --only-show-errors tree/large s3://default/growing")
	var appending sync.WaitGroup
	t.Cleanup(appending.Wait)
	appending.Go(func() {
		for file, line := s.cluster.File(t, "growing"), 0; t.Context().Err() == nil; line++ {
			if _, err := file.AppendOnce(t.Context(), fmt.Appendln(nil, line)); err != nil && t.Context().Err() == nil {
				t.Error(err)
				return
			}
		}
	})
	for range 3 {
		s.run("aws s3 cp --only-show-errors s3://default/growing s3://default/copied", "aws s3 cp --only-show-errors s3://default/growing later")
		s.run("aws s3 cp --only-show-errors s3://default/copied earlier")
		s.run("cmp -n $(stat -c %s tree/large) tree/large earlier", "cmp -n $(stat -c %s earlier) earlier later", "! cmp -s earlier later")
	}
}

func TestAWSCLISignsATabInMetadata(t *testing.T) {
	s := newShell(t)
	s.run(`aws s3api put-object --bucket default --key tabbed --metadata '{"note": "a\tb  c"}'`)
	s.want("aws s3api head-object --bucket default --key tabbed", `a\tb  c`)
}

func TestRclone(t *testing.T) {
	s := newShell(t)
	s.run("rclone mkdir q:rclone", "rclone sync tree q:rclone/tree")
	s.cluster.Gateway(0).Do(t, "POST", "/v1/files/rclone/tree/large?repack", nil).Want(t, http.StatusOK)
	s.run("rclone check --download tree q:rclone/tree", "rclone md5sum q:rclone/tree >sums", "cd tree; md5sum --quiet -c ../sums")
	s.want("rclone check tree q:rclone/tree", "1107 matching files")

	s.cluster.Gateway(0).Do(t, "POST", "/v1/files/rclone/tree/small.txt?append", []byte("more")).Want(t, http.StatusOK)
	if output, err := s.try("rclone check tree q:rclone/tree"); err == nil {
		t.Fatalf("an append went unnoticed:\n%s", output)
	}
	// A new time alone is set by copying the object onto itself.
	s.run("touch -d 2001-02-03 tree/a-sibling", "rm tree/empty", "rclone sync tree q:rclone/tree", "rclone check --download tree q:rclone/tree")
	s.want("rclone lsl q:rclone/tree/a-sibling", "2001-02-03")
	s.run("rclone move q:rclone/tree q:rclone/moved", "rclone copy q:rclone/moved back", "diff -r tree back", "rclone purge q:rclone")
}
