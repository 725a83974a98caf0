package promise

import (
	"net/http"
	"slices"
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
	{"a stripe decoded wrongly", bodyOf("cold read", "S3 read"), []string{"compressed reads", "primed reads", "striped reads", "linearizable"}},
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
	{"a late attempt that set its rule again", func(s *story) { s.Calls[3].State = "1 days" }, []string{"calls once"}},
	{"a bucket that vanished", func(s *story) { s.Calls[3].Status, s.Calls[3].State = http.StatusNotFound, "" }, []string{"calls once"}},
	{"a late attempt that was judged anew", func(s *story) { s.Calls[2].Status = http.StatusConflict }, []string{"calls once"}},
	{"a key that was made twice", func(s *story) { s.Calls[2].State = "another id" }, []string{"calls once"}},
	{"a cut that was half done", bodyOf("last read of long/a", "whole long read"), []string{"long files", "linearizable"}},
	{"a longer life that was half given", func(s *story) { s.op["long layout"].Answer.ChunksExpire = s.now }, []string{"long files", "chunks outlive"}},
	{"an old expiry on a new version", func(s *story) { s.op["whole long read"].Answer.Version.Expires = s.now }, []string{"long files", "linearizable"}},
	{"a fragment left on a lost store", func(s *story) { s.op["mended layout"].Answer.Storage.Places[0].Stores[0] = "store-0" }, []string{"rebuilt"}},
	{"a repair that took too long", func(s *story) { s.Faults[1].Start -= HealingLimit }, []string{"rebuilt"}},
	{"a full cluster that cannot delete", notFound("delete without room"), []string{"full cluster"}},
	{"a full cluster that cannot read", func(s *story) { s.op["read without room"].Answer = history.Answer{} }, []string{"full cluster"}},
	{"a cluster that stays full", func(s *story) { s.op["native put"].NoSpace = s.op["native put"].Call }, []string{"full cluster"}},
}

func TestEachWideCheckerRejectsAForgery(t *testing.T) {
	requireRejection(t, tellWidely, wideForgeries, append(slices.Clip(widePromises), fullPromise))
}
