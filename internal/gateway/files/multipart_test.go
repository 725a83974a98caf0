package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestTheMostPartsInReverse(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 2}, func(c *rig.Cluster) {
		ctx, request := context.Background(), files.Request{Name: "default/whole"}
		c.Must(c.Repacker.Pause(ctx))
		id, err := c.Files.BeginUpload(ctx, request.Name, "", nil, entry.Tier_TIER_HOT)
		c.Must(err)
		put := func(number int64, text string) {
			part := request
			part.Body, part.Length = bytes.NewReader([]byte(text)), int64(len(text))
			part.Verify = func() (*entry.Attributes, error) { return &entry.Attributes{Tag: text}, nil }
			_, err := c.Files.PutPart(ctx, part, id, number)
			c.Must(err)
		}
		var chosen []*catalog.ChosenPart
		var want []byte
		for i := range int64(catalog.MaxParts) {
			chosen = append(chosen, &catalog.ChosenPart{Number: i + 1, Tag: fmt.Sprint(i, ";")})
			want = append(want, chosen[i].Tag...)
		}
		task.Each(c.Runtime, len(chosen), 256, func(i int) { put(chosen[len(chosen)-1-i].Number, chosen[len(chosen)-1-i].Tag) })

		// A part may be replaced after a gateway has looked at it, and before it completes the upload.
		put(7, "other")
		_, err = c.Files.CompleteUpload(ctx, request, id, &catalog.Assembly{Parts: chosen})
		c.Check(errors.Is(err, files.ErrNoSuchPart), "with a replaced part: %v", err)
		put(7, chosen[6].Tag)
		_, err = c.Files.CompleteUpload(ctx, request, id, &catalog.Assembly{Parts: chosen})
		c.Must(err)
		c.Check(bytes.Equal(c.Read(request.Name), want), "the file is not its parts")
	})
}
