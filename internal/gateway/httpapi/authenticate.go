package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// authenticate finds the request's key, and puts it into the context for all that follows.
func (x *exchange) authenticate() (err error) {
	scheme, token, _ := strings.Cut(x.r.Header.Get("Authorization"), " ")
	// Only shippers need a password. A browser would keep one, and add it to the requests of any page.
	if user, password, isBasic := x.r.BasicAuth(); isBasic && x.fromShipper {
		token = cmp.Or(password, user)
	} else if !strings.EqualFold(scheme, "Bearer") {
		return problem.New(http.StatusUnauthorized, "unauthorized", "send Authorization: Bearer TOKEN, with a token from cluster.json or quarry key create")
	}
	if x.caller, err = x.Keys.ByToken(httpserver.UntilClosed(x.r), token); err != nil {
		return err
	}
	x.ctx = keyring.With(x.ctx, x.caller)
	return nil
}

// allowAppend judges an append with these headers. Whoever gives a new file its
// expiry destroys all that others will append to it, so that takes the right to write. So does
// letting caches keep it, as they would pass it on to readers without a key, and without its later appends.
func (f fields) allowAppend(caller *keyring.Key, name string) error {
	needed := keyring.Append
	if expiry, _ := f.expiry(); expiry != nil || f.allowsCaching() {
		needed = keyring.Write
	}
	return caller.Allow(needed, entry.BucketOf(name))
}

// allowsCaching reports whether Cache-Control says more than what clients add to any request.
func (f fields) allowsCaching() bool {
	directives, _ := f.header("Cache-Control")
	for directive := range strings.SplitSeq(strings.ToLower(directives), ",") {
		if !slices.Contains([]string{"", "no-cache", "no-store", "no-transform", "max-age=0", "private"}, strings.TrimSpace(directive)) {
			return true
		}
	}
	return false
}
