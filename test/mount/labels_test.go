//go:build tools

package mount_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

func TestATouchOrARenameOfAFolderDoesNotReplaceItsMarker(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, native := mount(t, cluster), netip.MustParseAddrPort(strings.TrimPrefix(cluster.Gateways[0], "http://"))
	door, err := minio.New(netip.AddrPortFrom(native.Addr(), native.Port()+1).String(),
		&minio.Options{Creds: credentials.NewStaticV4(cluster.S3.AccessKey, cluster.S3.SecretKey, ""), Region: "any"})
	check(t, err)
	labels := minio.PutObjectOptions{ContentType: "httpd/unix-directory", UserMetadata: map[string]string{"Owner": "7"}, UserTags: map[string]string{"keep": "yes"}}
	_, err = door.PutObject(t.Context(), "default", t.Name()+"/d/", strings.NewReader(""), 0, labels)
	check(t, err)
	written := cluster.File(t, t.Name()+"/d/").Head().Header.Get("Quarry-Rewrite-Version")
	for _, step := range [][2]string{{"touch d", "/d/"}, {"mv d e", "/e/"}} {
		h.shell(step[0])
		key := t.Name() + step[1]
		marker, err := door.StatObject(t.Context(), "default", key, minio.StatObjectOptions{})
		check(t, err)
		if marker.UserMetadata["Owner"] != "7" || marker.UserTagCount != 1 || !strings.HasPrefix(marker.ContentType, labels.ContentType) {
			t.Errorf("after %s, the marker has %v, %d tags and the type %s", step[0], marker.UserMetadata, marker.UserTagCount, marker.ContentType)
		}
		if cluster.File(t, key).Head().Header.Get("Quarry-Rewrite-Version") != written {
			t.Errorf("%s has rewritten the marker, so a trash would have the old one", step[0])
		}
	}
}

func TestAFileThatIsRewrittenWithPlainTextLosesItsEncoding(t *testing.T) {
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/page")
	stored.Put([]byte(h.shell("echo old | gzip")), "Content-Encoding: gzip")
	h.shell("echo new >page")
	if got := stored.Head().Header.Get("Content-Encoding"); got != "" {
		t.Errorf("plain text has the encoding %s", got)
	}
}

func TestAnEncodingGoesByTheFirstBytesOfARewrite(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, stored := mount(t, cluster), cluster.File(t, t.Name()+"/page")
	for script, want := range map[string]string{
		"echo new | gzip >page":                        "gzip",
		"echo more | gzip >>page":                      "gzip",
		"echo new | gzip | dd of=page bs=1 oflag=sync": "gzip",
		": >page; echo new >>page":                     "",
		"echo new 1<>page":                             "",
		"dd if=/dev/zero of=page bs=4M count=1":        "",
	} {
		stored.Put([]byte(h.shell("echo old | gzip")), "Content-Encoding: gzip", "Content-Type: text/html")
		h.shell(script)
		if got := stored.Head().Header; got.Get("Content-Encoding") != want || got.Get("Content-Type") != "text/html" {
			t.Errorf("after %s, the file has the headers %v", script, got)
		}
	}
}
