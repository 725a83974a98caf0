package client_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
)

// between does something when a source has been read so far.
type between func()

func (b between) Read([]byte) (int, error) {
	b()
	return 0, io.EOF
}

func TestACopyToAnAppenderKeepsItsLinesWholeOrFails(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	write := func(f client.File) { must(f.Append(ctx, []byte("other\n"))) }
	rotate := func(f client.File) { must(f.Rename(ctx, c.File(bucket, "rotated"))) }
	for name, test := range map[string]struct {
		start     string
		meanwhile func(client.File)
		want      string
		err       error
	}{
		"after a line":   {"one\npaid 10", write, "one\nother\npaid 1000 EUR\n", nil},
		"the first line": {"paid 10", write, "paid 10other\n", client.ErrPreconditionFailed},
		"alone":          {"paid 10", func(client.File) {}, "paid 1000 EUR\n", nil},
		"a rotation":     {"paid 10", rotate, "00 EUR\n", nil},
		"both":           {"paid 10", func(f client.File) { write(f); rotate(f); must(f.Append(ctx, nil)) }, "", client.ErrPreconditionFailed},
	} {
		file := c.File(bucket, name)
		source := io.MultiReader(strings.NewReader(test.start), between(func() { test.meanwhile(file) }), strings.NewReader("00 EUR\n"))
		_, err := io.Copy(file.Appender(ctx), struct{ io.Reader }{source})
		reader := must(file.Open(ctx))
		if got := string(must(io.ReadAll(reader))); got != test.want || !errors.Is(err, test.err) {
			t.Errorf("%s: the file is %q, and the error %v", name, got, err)
		}
		_ = reader.Close()
	}
}

// io.MultiReader has a WriteTo, as bufio and many decoders do, so the appender is given blocks that end anywhere.
func TestBlocksThatEndWithinALineAreTiedAndBinaryRecordsAreNot(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	for start, want := range map[string]error{"one\npaid 10": client.ErrPreconditionFailed, "one\n": nil, "\x08\n\x01": nil, "\n a protobuf": nil} {
		file := c.File(bucket, fmt.Sprintf("%x", start))
		other := between(func() { must(file.Append(ctx, []byte("other\n"))) })
		rest := "00 EUR\n"
		if start[0] < ' ' {
			rest = start
		}
		out := file.Appender(ctx)
		_, err := io.Copy(struct{ io.Writer }{out}, io.MultiReader(strings.NewReader(start), other, strings.NewReader(rest)))
		if !errors.Is(err, want) {
			t.Errorf("behind %q the copy ends with %v", start, err)
		}
		must(io.WriteString(out, "the next line\n"))
	}
}

func TestAKeyThatOnlyAppendsGoesOnAfterARotationWithinALine(t *testing.T) {
	ctx, cluster := t.Context(), sharedCluster(t)
	admin := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, admin)
	cluster.Token = must(admin.CreateKey(ctx, "shipper", client.Scope{Right: "append", Buckets: []string{bucket}})).Token
	rotate := between(func() { must(admin.File(bucket, "log").Rename(ctx, admin.File(bucket, "log.1"))) })
	source := io.MultiReader(strings.NewReader("working..."), rotate, strings.NewReader("done\n"))
	if _, err := io.Copy(connect(t, cluster, client.Options{}).File(bucket, "log").Appender(ctx), struct{ io.Reader }{source}); err != nil {
		t.Fatal(err)
	}
}
