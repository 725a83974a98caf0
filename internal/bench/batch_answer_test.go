package bench

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

func TestABatchsAnswerIsReadAsPackageJSONReadsIt(t *testing.T) {
	const whole = `{"other":[{}],"results":[{"status":200,"offset":17,"etag":"\"a\""}, {"status":429,"message":"a \"b\""}]}`
	answers := []string{`{"results":[{"status":"200"}]}`, `{"results":[{"offset":1.5}]}`, `{"results":[]}`, whole + "\n", whole + "]"}
	for end := range len(whole) {
		answers = append(answers, whole[:end])
	}
	for _, text := range answers {
		var got, want batchAnswer
		err, wantErr := got.read(strings.NewReader(text)), json.Unmarshal([]byte(text), &want)
		if (err == nil) != (wantErr == nil) || err == nil && !slices.Equal(got.Results, want.Results) {
			t.Errorf("%s: got %v, %v; want %v, %v", text, got, err, want, wantErr)
		}
	}
}
