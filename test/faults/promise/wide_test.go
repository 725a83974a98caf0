package promise

import (
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

func TestATrueWideHistoryPasses(t *testing.T) {
	if report := CheckWide(&tellWidely().History); !report.Passed() {
		t.Fatal(report)
	}
}

func bodyOf(label, other string) func(*story) {
	return func(s *story) { s.op[label].Answer.Body = s.op[other].Answer.Body }
}

func firstFragmentOn(store string) func(*story) {
	return func(s *story) { s.op["cold layout"].Answer.Storage.Places[0].Stores[0] = store }
}

func keyGets(use, status int) func(*story) {
	return func(s *story) { s.Keys[0].Uses[use].Status = status }
}

var wideForgeries = []forgery{
	{"other bytes at the S3 door", bodyOf("S3 read", "read of the upload"), []string{"both doors", "linearizable"}},
	{"a stale read at the S3 door", answersLike("last S3 read", "S3 read"), []string{"linearizable"}},
	{"a lost S3 append", answersLike("last read of doors/a", "read of the upload"), []string{"linearizable"}},
	{"an S3 append at another offset", func(s *story) { s.op["S3 append"].Offset = cell }, []string{"linearizable"}},
	{"an S3 append refused for nothing", func(s *story) { s.op["misplaced append"].Offset = 3 * cell }, []string{"linearizable"}},
	{"a native code at the S3 door", func(s *story) { s.op["misplaced append"].Answer.Code = "expiry_in_past" }, []string{"errors"}},
	{"an upload with the old bytes", bodyOf("read of the upload", "S3 read"), []string{"uploads", "linearizable"}},
	{"a batch out of order", func(s *story) { s.op["first of the batch"].Position = 2 }, []string{"batch order"}},
	{"a stripe decoded wrongly", bodyOf("cold read", "S3 read"), []string{"compressed reads", "striped reads", "linearizable"}},
	{"a tier that was forgotten", func(s *story) { s.op["cold layout"].Answer.Storage.Tier = "hot" }, []string{"tiers"}},
	{"a hot file in stripes", func(s *story) { s.op["hot layout"].Answer.Storage.Places = s.op["cold layout"].Answer.Storage.Places }, []string{"tiers"}},
	{"two fragments on a store", firstFragmentOn("store-3"), []string{"spread"}},
	{"four fragments in a rack", firstFragmentOn("store-10"), []string{"spread"}},
	{"a fragment on a removed store", firstFragmentOn("store-11"), []string{"removed stores"}},
	{"a rule that was not known yet", func(s *story) { s.op["ruled put"].Answer.Version.Expires = 0 }, []string{"rules", "linearizable"}},
	{"a new key that was not known yet", keyGets(0, http.StatusUnauthorized), []string{"new keys"}},
	{"a reader that wrote", keyGets(1, http.StatusOK), []string{"rights"}},
	{"a key that looked into another bucket", keyGets(2, http.StatusNotFound), []string{"rights"}},
	{"a revoked key that was let in", keyGets(4, http.StatusOK), []string{"revoked keys"}},
	{"a write that waited for a rack", func(s *story) { s.op["put in a fault"].End += time.Minute }, []string{"keeps serving"}},
	{"a read that broke for a rack", func(s *story) { s.op["cold read"].Answer.Body = history.Body{Broken: true} }, []string{"keeps serving"}},
}

func TestEachWideCheckerRejectsAForgery(t *testing.T) {
	requireRejection(t, tellWidely, wideForgeries, widePromises)
}
