package files_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestARefusedAppendSaysWhatItFound(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		appendAt := func(size int64) error {
			_, err := c.Files.Change(context.Background(), &files.Request{
				Name: "default/log", Conditions: &catalog.Conditions{Size: &size}, Body: strings.NewReader("abc"), Length: 3,
			})
			return err
		}
		unmet, ok := errors.AsType[*files.UnmetError](appendAt(1))
		c.Check(ok && unmet.Found == nil, "without a file: %#v", unmet)
		c.Must(appendAt(0))
		unmet, ok = errors.AsType[*files.UnmetError](appendAt(0))
		c.Check(ok && unmet.Found.GetSize() == 3, "with a file: %#v", unmet)
	})
}
