package api_test

import (
	"fmt"
	"testing"
)

func TestAMalformedConditionIsNotTakenForNone(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, _ := begin(t)
		before := file.Put(tenBytes)
		for condition, status := range map[string]int{
			"If-Match: ": 412, `If-Match: "*"`: 412, "Quarry-If-File-Id: ": 412, "Quarry-If-Size: ": 400,
			"If-None-Match: ": 400, `If-None-Match: ""`: 400, `If-None-Match: "*"`: 400, "If-None-Match: true": 400,
			"If-None-Match: W/" + before.Header.Get("ETag"): 400,
			"If-Not-Match: *": 400, "Quarry-If-Length: 3": 400, "Quarry-Expire-At: 2100-01-01T00:00:00Z": 400,
		} {
			t.Log(condition)
			w.send(file, condition).Want(t, status)
			wantUntouched(file, before)
		}
	})
}

func TestAMalformedConditionRefusesItsAppendInABatch(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	var answer struct{ Results []struct{ Status int } }
	file.Gateway.Do(t, "POST", "/v1/appends", fmt.Appendf(nil, "%s 1\nIf-None-Match:\n\nx", file.Argument())).Want(t, 200).Decode(t, &answer)
	if answer.Results[0].Status != 400 {
		t.Errorf("the append got %d", answer.Results[0].Status)
	}
	wantUntouched(file, before)
}

func TestConditionsOnABucketAreHeededOrRefused(t *testing.T) {
	t.Parallel()
	admin, rules := shared.Get(t).Admin(0), []byte(`{"rules": []}`)
	for condition, status := range map[string]int{"If-Match: ": 412, "If-Match: *": 412, "If-None-Match: *": 400, "Quarry-If-Size: 0": 400} {
		admin.Do(t, "PUT", "/v1/buckets/never-made", rules, condition).Want(t, status)
	}
	admin.Do(t, "HEAD", "/v1/buckets/never-made", nil).Want(t, 404)
}
