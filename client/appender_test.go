package client_test

import (
	"errors"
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
