package files_test

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestABodyThatStoodStillIsToldFromABadOne(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		for cause, stalled := range map[error]bool{os.ErrDeadlineExceeded: true, io.ErrUnexpectedEOF: false} {
			for _, length := range []int64{10, 8 << 20} {
				body := io.MultiReader(strings.NewReader("x"), iotest.ErrReader(cause))
				_, err := c.Files.Change(context.Background(), &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: "default/a", Body: body, Length: length})
				c.Check(errors.Is(err, files.ErrInvalid) && errors.Is(err, files.ErrStalledBody) == stalled, "%v in %d bytes: %v", cause, length, err)
			}
		}
	})
}
