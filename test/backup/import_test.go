package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
	"fernhill.example/quarry/test/testcluster"
)

var yesterday = time.Now().Add(-24 * time.Hour).UTC()

func oldFile(content []byte, names ...string) restore.File {
	return restore.File{
		Description: client.Description{Names: names, Created: yesterday, Modified: yesterday.Add(time.Hour)},
		Size:        int64(len(content)), Open: func(context.Context) io.Reader { return bytes.NewReader(content) },
	}
}

// wantRestore restores files, and compares what became of each name.
func wantRestore(t *testing.T, target restore.Target, want map[string]restore.Result, files ...restore.File) {
	t.Helper()
	results := map[string]restore.Result{}
	must(t, restore.Run(t.Context(), target, func(yield func(restore.File, error) bool) {
		for i := 0; i < len(files) && yield(files[i], nil); i++ {
		}
	}, func(o restore.Outcome) { results[o.Name] = o.Result }))
	if !maps.Equal(results, want) {
		t.Fatalf("the names became %v, not %v", results, want)
	}
}

func export(t testing.TB, c *client.Client, name string) (file *client.Exported, content []byte) {
	t.Helper()
	must(t, c.Export(t.Context(), []client.Wanted{{Name: name}}, func(found *client.Exported, bytes io.Reader) (err error) {
		file = found
		content, err = io.ReadAll(bytes)
		return err
	}))
	return file, content
}

func TestAnImportKeepsEveryAttribute(t *testing.T) {
	c, bucket := begin(t)
	for _, size := range []int{0, 100, 3 * mib} {
		name, content := fmt.Sprint(bucket, "/", size), testcluster.Content("any", size)
		file := oldFile(content, name, name+"-link")
		file.GuestNames = []string{"default/" + name}
		file.Named, file.TierSet, file.Cold = yesterday.Add(2*time.Hour), yesterday.Add(time.Minute), true
		file.Lifetime = client.Lifetime{TTL: 48 * time.Hour, Slides: true}
		file.Headers, file.ETag = map[string]string{"content-type": "text/plain", "x-amz-meta-mtime": "5"}, "abc-1"
		file.Tags = map[string]string{"Team": "web & co", "empty": ""}
		file.Checksums, file.Parts = map[string]string{"CRC32": "AAAAAA==-1"}, []client.Parts{{Count: 1, Length: int64(size)}}
		for _, result := range []restore.Result{restore.Restored, restore.Present} {
			wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{name: result, name + "-link": result, "default/" + name: result}, file)
		}
		if found, bytesFound := export(t, c, name); !reflect.DeepEqual(found.Description, file.Description) || !bytes.Equal(bytesFound, content) {
			t.Errorf("%d bytes came back as %d, and\n%+v as\n%+v", size, len(bytesFound), file.Description, found.Description)
		}
		info, err := c.File("default", name).Stat(t.Context())
		if must(t, err); !info.Expires.Equal(yesterday.Add(49*time.Hour)) || !info.Modified.Equal(file.Named.Truncate(time.Second)) || info.Mtime.Unix() != 5 {
			t.Errorf("a reader sees %+v", info)
		}
	}
}

func TestAnImportedFileExpiresWhenItWouldHave(t *testing.T) {
	c, bucket := begin(t)
	must(t, c.SetBucketRules(t.Context(), bucket, []client.Rule{{Prefix: "short/", TTLSeconds: 60}, {Prefix: "long/", TTLSeconds: 48 * 3600, TTLAnchor: "created"}}))
	expiring := func(key string, lifetime client.Lifetime) restore.File {
		file := oldFile([]byte("x"), bucket+"/"+key)
		file.Lifetime = lifetime
		return file
	}
	ruled := client.Lifetime{TTL: time.Minute, Ruled: true}
	wantRestore(t, restore.IntoCluster(c, restore.Keep),
		map[string]restore.Result{
			bucket + "/long/own": restore.Expired, bucket + "/short/ruled": restore.Expired,
			bucket + "/long/ruled": restore.Restored, bucket + "/short/own": restore.Restored, bucket + "/unruled": restore.Restored,
		},
		expiring("long/own", client.Lifetime{TTL: time.Minute}), expiring("short/ruled", ruled),
		expiring("long/ruled", ruled), expiring("short/own", client.Lifetime{}), expiring("unruled", ruled))
	for key, want := range map[string]time.Time{"long/ruled": yesterday.Add(48 * time.Hour), "short/own": {}, "unruled": {}} {
		if info, err := c.File(bucket, key).Stat(t.Context()); err != nil || !info.Expires.Equal(want) {
			t.Errorf("%s expires at %v, not %v: %v", key, info.Expires, want, err)
		}
	}
	must(t, c.SetBucketRules(t.Context(), bucket, nil))
	if info, err := c.File(bucket, "long/ruled").Stat(t.Context()); err != nil || !info.Expires.IsZero() {
		t.Errorf("it does not follow its rule: %+v, %v", info, err)
	}
}

func TestOverwritingSparesOtherNamesAndNeedsAllBytes(t *testing.T) {
	c, bucket := begin(t)
	a, b := bucket+"/a", bucket+"/b"
	_, err := c.File(bucket, "a").Put(t.Context(), strings.NewReader("live"))
	must(t, err)
	for _, size := range []int{10, 3 * mib} {
		broken := oldFile(make([]byte, size), a)
		broken.Open = func(context.Context) io.Reader {
			return io.MultiReader(bytes.NewReader(make([]byte, size-1)), iotest.ErrReader(errors.New("damaged")))
		}
		wantRestore(t, restore.IntoCluster(c, restore.Overwrite), map[string]restore.Result{a: restore.Failed}, broken)
	}
	_, err = c.File(bucket, "a").Link(t.Context(), c.File(bucket, "other"))
	must(t, err)
	file := oldFile([]byte("old"), a, b)
	wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{a: restore.Taken, b: restore.Restored}, file)
	wantRestore(t, restore.IntoCluster(c, restore.Overwrite), map[string]restore.Result{a: restore.Restored, b: restore.Present}, file)
	for name, want := range map[string]string{a: "old", b: "old", bucket + "/other": "live"} {
		if _, content := export(t, c, name); string(content) != want {
			t.Errorf("%s has %q", name, content)
		}
	}
}

func TestAnImportTakesMetadataThatNoHeaderCanCarry(t *testing.T) {
	c, bucket := begin(t)
	name := bucket + "/photo"
	file := oldFile([]byte("x"), name)
	file.Headers = map[string]string{"x-amz-meta-caption": "one\r\ntwo\x00", "x-amz-meta-größe cm": "5"}
	wantRestore(t, restore.IntoCluster(c, restore.Keep), map[string]restore.Result{name: restore.Restored}, file)
	if found, _ := export(t, c, name); !reflect.DeepEqual(found.Headers, file.Headers) {
		t.Errorf("it has %q", found.Headers)
	}
}

func TestAnImportRefusesWhatNoWriteCouldStore(t *testing.T) {
	c, bucket := begin(t)
	const times = `"created": "2027-01-01T00:00:00Z", "modified": "2027-01-01T00:00:00Z"`
	for _, line := range []string{
		`{"size": 1}`, `{"size": 2, ` + times + `}`, `{"size": 1, "tags": {"": "a"}, ` + times + `}`,
		`{"size": 1, "locks": {}, ` + times + `}`, `{"size": 1, "named": "9999-01-01T00:00:00Z", ` + times + `}`,
		`{"size": 1, "headers": {"content-type": "a\r\nb: c"}, ` + times + `}`, `{"size": 1, "etag": "\"", ` + times + `}`,
		`{"size": 1, "lifetime": {"ttl_nanoseconds": -1}, ` + times + `}`, `{"size": 1, "parts": [{"count": 2, "length": 1}], ` + times + `}`,
	} {
		shared.Get(t).Admin(0).Do(t, "PUT", "/v1/files/"+bucket+"/f?import", []byte(line+"\nx")).WantError(t, 400, "bad_request")
	}
	if _, err := c.File(bucket, "f").Stat(t.Context()); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the file: %v", err)
	}
}
