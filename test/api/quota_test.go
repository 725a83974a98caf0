package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// send takes a method and a key, in which B stands for the bucket.
func (in intake) send(request, body string, headers ...string) testcluster.Answer {
	method, key, _ := strings.Cut(strings.Replace(request, "=B/", "="+in.bucket+"/", 1), " ")
	return in.Gateway(1).Do(in.T, method, "/v1/files/"+in.bucket+"/"+key, []byte(body), headers...)
}

// awaitStatus repeats a write to the file "f" of ten bytes, and takes it back while it succeeds.
func (in intake) awaitStatus(status int) {
	testcluster.Eventually(in.T, 2*time.Minute, func() error {
		answer := in.send("POST f?truncate=11", "")
		if in.send("POST f?truncate=10", "").Want(in.T, 200); answer.Status != status {
			return fmt.Errorf("a write gets %v", answer)
		}
		return nil
	})
}

func TestAFullBucketRefusesOnlyWhatWouldAddToIt(t *testing.T) {
	in := newIntake(t, `{"quota_bytes": 5, "ingest_key": "f"}`)
	first := in.send("POST f?append", "0123456789", "Idempotency-Key: k").Want(t, 200)
	in.awaitStatus(507)
	in.send("POST f?append", "0123456789", "Idempotency-Key: k").Want(t, 200).WantSameVersion(t, first)
	for _, request := range []string{"POST f?append", "POST f?append&stream", "PUT f", "PATCH f?offset=0"} {
		in.send(request, "eleven byte").WantError(t, 507, "quota_exceeded")
	}
	in.post(0, "", "a record").WantError(t, 503, "quota_exceeded")
	if _, stderr, code := in.Cluster.Run(t, "truncate", in.bucket+"/f", "11"); code != 6 || !strings.Contains(string(stderr), "quarry bucket usage") {
		t.Errorf("the command exited with %d: %s", code, stderr)
	}
	in.send("GET f", "").WantBody(t, tenBytes)
	for _, step := range [][2]string{
		{"PATCH f?offset=5", "56789"}, {"PUT f", "0123456789"}, {"PUT empty"}, {"POST f?link=B/g"}, {"POST g?rename=B/h"}, {"POST f?tier=cold"},
		{"POST f?link=default/" + in.bucket},
	} {
		in.send(step[0], step[1]).Want(t, 200)
	}
	in.File(t, in.bucket).Do("POST", "?append", tenBytes).WantError(t, 507, "quota_exceeded")
	in.WaitUsage(t, in.bucket, client.Usage{Files: 2, Bytes: 10, QuotaBytes: 5})

	for _, quota := range []int{1000, 0} { // More room holds at once.
		in.configure(fmt.Sprintf(`{"quota_bytes": %d}`, quota)).Want(t, 200)
		in.send("POST f?append", "more").Want(t, 200)
		in.configure(`{"quota_bytes": 5}`).Want(t, 200)
		in.awaitStatus(507)
	}
}

func TestDeletingMakesRoomOnceTheTrashIsPurged(t *testing.T) {
	in := newIntake(t, `{"trash_seconds": 3600}`)
	in.send("PUT f", "0123456789").Want(t, 200)
	in.send("PUT large", strings.Repeat("x", 100)).Want(t, 200)
	in.send("PUT brief", "gone in a second", "Quarry-TTL: 1").Want(t, 200)
	in.configure(`{"quota_bytes": 50}`).Want(t, 200)
	in.awaitStatus(507)
	in.send("DELETE large", "").Want(t, 204)
	in.WaitUsage(t, in.bucket, client.Usage{Files: 1, Bytes: 10, TrashBytes: 100, QuotaBytes: 50})
	in.send("PUT f", "x").WantError(t, 507, "quota_exceeded")
	testcluster.Eventually(t, time.Minute, func() error {
		var metrics string
		for _, node := range in.Role("meta") {
			metrics += string(node.Endpoint().Do(t, "GET", "/metrics", nil).Body)
		}
		if strings.Contains(metrics, `bucket="default"`) {
			t.Fatal("the metrics name a bucket without a quota")
		}
		for name, value := range map[string]int{"files": 1, "bytes": 10, "charged_bytes": 110, "quota_bytes": 50} {
			if line := fmt.Sprintf("quarry_bucket_%s{bucket=%q} %d\n", name, in.bucket, value); !strings.Contains(metrics, line) {
				return fmt.Errorf("the metrics lack %s", line)
			}
		}
		return nil
	})
	var trash struct{ Files []client.Trashed }
	in.Admin(0).Do(t, "GET", "/v1/trash/"+in.bucket, nil).Decode(t, &trash)
	in.Admin(0).Do(t, "DELETE", "/v1/trash/"+in.bucket+"/"+trash.Files[0].ID, nil).Want(t, 204)
	in.awaitStatus(200)
}

func TestALinkFromAnotherBucketIsNoWayIntoAFullOne(t *testing.T) {
	in := newIntake(t, `{"trash_seconds": 3600}`)
	early, empty := in.File(t, in.bucket+"-early"), in.File(t, in.bucket+"-empty")
	early.Put(tenBytes)
	empty.Put(nil)
	early.Do("POST", "?link="+in.bucket+"/guest", nil).Want(t, 200)
	in.send("PUT f", "0123456789").Want(t, 200)
	in.configure(`{"quota_bytes": 5}`).Want(t, 200)
	// Each file's shard learns by itself that the bucket is full.
	for _, write := range []func() testcluster.Answer{
		func() testcluster.Answer { return in.send("PUT guest", "x") },
		func() testcluster.Answer { return empty.Do("POST", "?link="+in.bucket+"/late", nil) },
	} {
		testcluster.Eventually(t, 2*time.Minute, func() error {
			in.send("DELETE late", "")
			if answer := write(); answer.Status != 507 {
				return fmt.Errorf("a write gets %v", answer)
			}
			return nil
		})
	}
	in.send("POST guest?rename=B/moved", "").Want(t, 200)
}

func TestOnlyAnAdminOfAllBucketsChangesAQuota(t *testing.T) {
	in := newIntake(t, `{"quota_bytes": 50}`)
	owner, path := in.Admin(0), "/v1/buckets/"+in.bucket
	in.Admin(0).Do(t, "POST", "/v1/keys", fmt.Appendf(nil, `{"name": "owner", "right": "admin", "buckets": [%q]}`, in.bucket)).Want(t, 200).Decode(t, &owner)
	for _, quota := range []string{"0", "51"} {
		owner.Do(t, "PUT", path, []byte(`{"quota_bytes": `+quota+`}`)).WantError(t, 403, "forbidden")
	}
	for _, quota := range []string{"-1", "1.5", `"1GB"`, "null", "9223372036854775808"} {
		in.configure(`{"quota_bytes": `+quota+`}`).WantError(t, 400, "bad_request")
	}
	owner.Do(t, "PUT", path, owner.Do(t, "GET", path, nil).Want(t, 200).Body).Want(t, 200)
	in.WaitUsage(t, in.bucket, client.Usage{QuotaBytes: 50})
}
