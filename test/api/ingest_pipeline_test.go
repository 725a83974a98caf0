package api_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestABulkRequestThatNamesAPipelineIsRefusedWhole(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "log"}`)
	body := func(action string) string {
		return `{"index":{"pipeline":"_none"}}` + "\n{}\n" + `{"create":{` + action + "}}\n{}\n"
	}
	for _, request := range [][2]string{
		{"/_bulk?pipeline=redact", ""}, {"/shop/_bulk?pipeline=redact", `"pipeline":null`}, {"/_bulk", `"pipeline":"redact"`}, {"/_bulk?pipeline=_none", `"pipeline":"redact"`},
	} {
		if refusal := in.post(0, request[0], body(request[1])).Want(t, 400); !strings.Contains(string(refusal.Body), "redact") {
			t.Error(refusal)
		}
	}
	in.get("log").Want(t, 404)
	in.post(0, "/_bulk?pipeline=_none", body("")).Want(t, 200)
	in.post(0, "/_bulk?pipeline=", body("")).Want(t, 200)
	in.post(0, "/_bulk?pipeline=redact", body(`"pipeline":"_none"`)).Want(t, 200)
}

func TestIgnoringPipelinesBeginsAndEndsAtOnceThroughEveryGateway(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "log"}`)
	for round := range 10 {
		in.configure(fmt.Sprintf(`{"ignore_pipelines": %t}`, round%2 == 0)).Want(t, 200)
		in.post(1, "/_bulk?pipeline=redact", "{\"index\":{}}\n{}").Want(t, []int{200, 400}[round%2])
	}
	if file := in.get("log"); strings.Count(string(file.Body), "\n") != 5 {
		t.Error(file)
	}
}
