package api_test

import "testing"

func TestABarePlusInAQueryIsRefused(t *testing.T) {
	file, _ := begin(t)
	spaced, plus := file.Beside("-a b"), file.Beside("-a+b")
	source, bystander := file.Put(tenBytes), spaced.Put(tenBytes)
	for _, verb := range []string{"?rename=", "?link="} {
		file.Do("POST", verb+file.Argument()+"-a+b", nil).WantError(t, 400, "bad_request")
	}
	for _, parameter := range []string{"prefix", "after"} {
		file.Gateway.Do(t, "GET", "/v1/files/default/?list&"+parameter+"=a+b", nil).WantError(t, 400, "bad_request")
	}
	wantUntouched(file, source)

	file.Post("?rename=" + plus.Argument())
	plus.Must("GET", "", nil).WantBody(t, tenBytes)
	wantUntouched(spaced, bystander)
	plus.Post("?rename=" + spaced.Argument())
	wantHeader(t, spaced.Must("GET", "", nil), "Quarry-File-Id", source.Header.Get("Quarry-File-Id"))
}

func TestAValueThatWouldBeIgnoredIsRefused(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	file.Do("POST", "?append=5", tenBytes).WantError(t, 400, "bad_request")
	file.Do("POST", "?expiry=none", nil, "Quarry-TTL: 60").WantError(t, 400, "bad_request")
	wantUntouched(file, before)
	shared.Get(t).Admin(0).Do(t, "POST", "/v1/recover?accept-loss=false", nil).WantError(t, 400, "bad_request")
}
