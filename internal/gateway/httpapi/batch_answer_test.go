package httpapi

import (
	"encoding/json"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// The model is package json, with a time's layout.
func TestALandedAppendIsWrittenAsPackageJSONWould(t *testing.T) {
	random, results := rand.New(rand.NewPCG(1, 2)), batchResults{}
	number := func() int64 { return random.Int64() >> random.IntN(80) }
	moment := func(nanoseconds int64) (text string) {
		if nanoseconds != 0 {
			text = time.Unix(0, nanoseconds).UTC().Format("2006-01-02T15:04:05.000000000Z07:00")
		}
		return text
	}
	for range 2000 {
		info := &catalog.Info{
			Offset: number(), File: random.Uint64(), Version: random.Uint64(), Size: number(), ModifiedAt: number(), ExpiresAt: number(), RetainedUntil: number(),
			RewriteVersion: uint64(number()), SizedEtag: random.IntN(2) == 0, Tag: []string{"", "", "0f-2", "a\"\\<\n"}[random.IntN(4)],
		}
		want, _ := json.Marshal(struct {
			Status         int       `json:"status"`
			Offset         int64     `json:"offset"`
			FileID         string    `json:"file_id"`
			Version        uint64    `json:"version"`
			ETag           string    `json:"etag"`
			Size           int64     `json:"size"`
			Modified       time.Time `json:"modified"`
			Expires        string    `json:"expires,omitempty"`
			RetainedUntil  string    `json:"retained_until,omitempty"`
			RewriteVersion uint64    `json:"rewrite_version,omitempty"`
		}{
			200, info.Offset, strconv.FormatUint(info.File, 10), info.Version, info.ETag(), info.Size,
			time.Unix(0, info.ChangedAt()).UTC().Truncate(time.Second), moment(info.ExpiresAt), moment(info.RetainedUntil), info.RewriteVersion,
		})
		if got := results.appendLanded(nil, info); string(got) != string(want) {
			t.Fatalf("got  %s\nwant %s", got, want)
		}
	}
}
