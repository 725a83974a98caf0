package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
)

var errNoToken = problem.New(http.StatusUnauthorized, "unauthorized", "send Authorization: Bearer TOKEN, with a token from cluster.json or quarry key create")

// authenticate finds the request's key, and puts it into the context for all that follows.
func (x *exchange) authenticate() (err error) {
	ctx := httpserver.UntilClosed(x.r)
	if ticket, name, isShared := cutSharedPath(x.r.URL.Path); isShared {
		x.w.Header().Set("Referrer-Policy", "no-referrer") // A stored page's links would give the URL away.
		x.caller, err = x.Keys.ByTicket(ctx, ticket, name)
	} else if token, given := x.token(); given {
		x.caller, err = x.Keys.ByToken(ctx, token)
	} else if x.lender = x.recorders.Borrow(x.r, strings.TrimPrefix(x.r.URL.Path, filesPath)); x.lender != nil {
		x.caller = x.lender.Key().(*keyring.Key)
	}
	if err != nil {
		return err
	}
	if name, isFile := strings.CutPrefix(x.r.URL.Path, filesPath); isFile && (x.r.Method == http.MethodGet || x.r.Method == http.MethodHead) {
		if x.caller, err = x.Keys.ReaderOf(ctx, x.caller, name); err != nil {
			return err
		}
	}
	if x.caller == nil {
		return errNoToken
	}
	if x.caller.IsLent() {
		httpheader.Revalidate(x.w.Header())
	}
	x.ctx = keyring.With(x.ctx, x.caller)
	return nil
}

func (x *exchange) token() (_ string, given bool) {
	// Only shippers need a password. A browser would keep one, and add it to the requests of any page.
	if x.fromShipper {
		if user, password, isBasic := x.r.BasicAuth(); isBasic {
			return cmp.Or(password, user), true
		}
	}
	scheme, token, _ := strings.Cut(x.r.Header.Get("Authorization"), " ")
	return token, strings.EqualFold(scheme, "Bearer")
}

// allowAppend judges an append with these headers. Whoever gives a new file its
// expiry destroys all that others will append to it, so that takes the right to write. So does
// letting caches keep it, as they would pass it on to readers without a key, and without its later appends.
func (f fields) allowAppend(caller *keyring.Key, name string) error {
	needed := keyring.Append
	if expiry, _ := f.expiry(); expiry != nil || f.allowsCaching() {
		needed = keyring.Write
	}
	return caller.Allow(needed, name)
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
