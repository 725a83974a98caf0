package meta_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestAnUploadIsNotCompletedWithPartsThatARecoveryTookBack(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 2}, func(c *rig.Cluster) {
		ctx, request, metas := context.Background(), files.Request{Name: "default/whole"}, []string{"meta-1", "meta-2", "meta-3"}
		id, err := c.Files.BeginUpload(ctx, request.Name, "", nil, entry.Tier_TIER_HOT)
		c.Must(err)
		put := func(number int64, text string) {
			part := request
			part.Body, part.Length = strings.NewReader(text), int64(len(text))
			part.Verify = func() (*entry.Attributes, error) { return &entry.Attributes{Tag: text}, nil }
			_, err := c.Files.PutPart(ctx, part, id, number)
			c.Must(err)
		}
		complete := func() error {
			parts := []*catalog.ChosenPart{{Number: 1, Tag: "kept"}, {Number: 2, Tag: "new"}, {Number: 3, Tag: "late"}}
			_, err := c.Files.CompleteUpload(ctx, request, id, &catalog.Assembly{Parts: parts})
			return err
		}
		put(1, "kept")
		put(2, "old")
		c.Sleep(witnessWindow)
		backup := backUp(c, metas)
		put(2, "new")
		put(3, "late")
		c.Sleep(witnessWindow)
		restart(c, metas, backup)
		recoverOnce(c)

		c.Check(errors.Is(complete(), files.ErrNoSuchPart), "it was completed without its last part")
		put(3, "late")
		c.Check(errors.Is(complete(), files.ErrNoSuchPart), "it was completed with a replaced part")
		put(2, "new")
		c.Must(complete())
		c.Sleep(20 * time.Minute)
		c.Check(string(c.Read(request.Name)) == "keptnewlate", "the file is not its parts")
	})
}
