package api_test

import (
	"strings"
	"testing"

	"fernhill.example/quarry/test/knownbug"
)

func TestRecordsKeepTheirOrderInAFileThatTheyReachByTwoNames(t *testing.T) {
	knownbug.Open(t, "ingest-regroups-records-of-two-links")
	in := newIntake(t, "")
	in.Gateway(0).Do(t, "PUT", "/v1/files/"+in.bucket+"/a", nil).Want(t, 200)
	in.Gateway(0).Do(t, "POST", "/v1/files/"+in.bucket+"/a?link="+in.bucket+"/b", nil).Want(t, 200)
	records := strings.Repeat(`{"to":"a"}`+"\n"+`{"to":"b"}`+"\n", 2)
	in.post(0, "?key={to}", records, asNDJSON).Want(t, 200)
	in.get("a").WantBody(t, []byte(records))
}
