package httpapi_test

import "testing"

func TestNothingInAnAdminsRequestIsIgnored(t *testing.T) {
	admin := newSite(t).admin()
	for request, body := range map[string]string{
		"POST /v1/keys?buckets={A}":         `{"name": "meant for one", "right": "read"}`,
		"POST /v1/keys":                     `{"name": "meant for one", "right": "read"}, "buckets": ["{A}"]}`,
		"PUT /v1/buckets/{A}":               `{"rules": []} {"rules": [{"ttl_seconds": 1}]}`,
		"PUT /v1/buckets/{A}?dry-run":       "",
		"POST /v1/fsck?repair":              "",
		"POST /v1/nodes/none":               "",
		"POST /v1/nodes/none?drain&undrain": "",
	} {
		admin.do(request, body).WantError(t, 400, "bad_request")
	}
}

// A 404 would tell whoever deletes a bucket that it is gone.
func TestAWrongMethodIsNotAMissingThing(t *testing.T) {
	admin := newSite(t).admin()
	for request, allowed := range map[string]string{
		"DELETE /v1/buckets/{A}":  "GET, HEAD, PUT",
		"HEAD /v1/fsck":           "POST",
		"GET /v1/fsck":            "POST",
		"OPTIONS /v1/files/{A}/a": "DELETE, GET, HEAD, PATCH, POST, PUT",
	} {
		if got := admin.do(request, "").Want(t, 405).Header.Get("Allow"); got != allowed {
			t.Errorf("%s allows %q, want %q", request, got, allowed)
		}
	}
}
