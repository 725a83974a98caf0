package s3api

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// clockSkew is how far a client's clock may be off, and so how long a request can be replayed.
	clockSkew = 15 * time.Minute
	// longestPresigned is how long a presigned URL can last.
	longestPresigned = 7 * 24 * time.Hour
)

// identify finds the key with which the request is served, and puts it into the context. A read of a public object needs no signature.
func (x *exchange) identify() error {
	if err := x.authenticate(); err != nil {
		return err
	}
	// An upload is never public, and a key that cannot read may still list the parts of its own.
	if (x.r.Method == http.MethodGet || x.r.Method == http.MethodHead) && !x.query.Has("uploadId") {
		var err error
		if x.caller, err = x.Keys.ReaderOf(httpserver.UntilClosed(x.r), x.caller, x.name()); err != nil {
			return err
		}
	}
	if x.caller == nil {
		return accessDenied("the request is not signed")
	}
	for parameter := range x.query {
		if x.caller.IsPublic() && strings.HasPrefix(parameter, "response-") { // A stranger could pass a file off as another kind.
			return invalidRequest("%s needs the signature of a key that may read the object", parameter)
		}
	}
	if x.caller.IsPublic() {
		httpheader.Revalidate(x.w.Header())
	}
	x.ctx = keyring.With(x.ctx, x.caller)
	return nil
}

// authenticate finds out who signed the request, if anyone has. Afterwards a presigned one looks like any other.
func (x *exchange) authenticate() (err error) {
	verify := (*exchange).verifyV4
	switch presigned := x.query.Has("X-Amz-Algorithm") || x.query.Has("X-Amz-Credential"); {
	case (presigned || x.query.Has("AWSAccessKeyId")) && x.has("Authorization"):
		return invalidArgument("sign either the URL or the headers, not both")
	case presigned:
		x.signature, err = x.signatureInQuery()
	case x.has("Authorization"):
		x.signature, err = x.signatureInHeaders()
	case x.query.Has("AWSAccessKeyId"):
		verify = (*exchange).verifyV2
		x.signature, err = x.signatureV2()
	case x.r.Method == http.MethodOptions:
		return badRequest("BadRequest", "a preflight needs a bucket, an Origin and an Access-Control-Request-Method")
	case strings.HasPrefix(x.header("Content-Type"), "multipart/form-data"):
		return notImplemented("uploads from a browser's form")
	default:
		return nil
	}
	if err != nil {
		return err
	}
	if x.caller, err = x.Keys.ByAccessKey(httpserver.UntilClosed(x.r), x.signature.accessKey); err != nil {
		return err
	}
	return verify(x, x.caller.Secret())
}

func (x *exchange) verifyV4(secret string) error {
	if err := x.signature.verify(x.r, x.query, secret, x.signingKeys); err != nil {
		return err
	}
	if err := x.checkAllSigned(); err != nil {
		return err
	}
	x.lowerHeaders()
	return nil
}

var (
	errOldSignature = notImplemented("any signature but Version 4 (%s), except Version 2 in the presigned URL of an object", signatureAlgorithm)
	errExpiredURL   = accessDenied("Request has expired")
)

func (x *exchange) signatureInHeaders() (*signature, error) {
	const code = "AuthorizationHeaderMalformed"
	list, ok := strings.CutPrefix(x.header("Authorization"), signatureAlgorithm+" ")
	if !ok && strings.HasPrefix(list, "AWS") {
		return nil, errOldSignature
	} else if !ok {
		return nil, invalidArgument("Authorization must begin with %s", signatureAlgorithm)
	}
	parts := map[string]string{}
	for part := range strings.SplitSeq(list, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(part), "=")
		parts[name] = value
	}
	signed, err := time.Parse(stampLayout, x.header("X-Amz-Date"))
	if date := httpheader.ParseTime(x.header("Date")); date != nil && !x.has("X-Amz-Date") {
		signed, err = *date, nil
	}
	if err == nil && time.Since(signed).Abs() > clockSkew {
		if err := x.Keys.AwaitTime(x.r.Context()); err != nil {
			return nil, err
		}
	}
	switch {
	case err != nil:
		return nil, accessDenied("the request needs a well-formed x-amz-date")
	case time.Since(signed).Abs() > clockSkew && x.Keys.ClusterTime().Sub(signed).Abs() > clockSkew: // The latter lags for a moment after a suspension.
		return nil, withFields(problem.New(http.StatusForbidden, "RequestTimeTooSkewed", "the request's time is more than %v from the cluster's", clockSkew),
			"RequestTime", signed.Format(stampLayout), "ServerTime", serverTime(x.Keys.ClusterTime()), "MaxAllowedSkewMilliseconds", clockSkew.Milliseconds())
	case !x.has("X-Amz-Content-Sha256"):
		return nil, invalidRequest("the request needs x-amz-content-sha256")
	}
	s := &signature{stamp: signed.Format(stampLayout), payload: x.header("X-Amz-Content-Sha256"), last: parts["Signature"]}
	return s, s.complete(code, parts["Credential"], parts["SignedHeaders"])
}

func (x *exchange) signatureInQuery() (*signature, error) {
	const code = "AuthorizationQueryParametersError"
	s := &signature{stamp: x.query.Get("X-Amz-Date"), payload: cmp.Or(x.query.Get("X-Amz-Content-Sha256"), unsignedPayload), last: x.query.Get("X-Amz-Signature")}
	x.query.Del("X-Amz-Signature")
	signed, dateErr := time.Parse(stampLayout, s.stamp)
	seconds, lifeErr := parseNumber("X-Amz-Expires", x.query.Get("X-Amz-Expires"))
	if err := x.Keys.AwaitTime(x.r.Context()); err != nil {
		return nil, err
	}
	switch life := time.Duration(seconds) * time.Second; {
	case x.query.Get("X-Amz-Algorithm") != signatureAlgorithm || dateErr != nil || lifeErr != nil || seconds > int64(longestPresigned/time.Second):
		return nil, badRequest(code, "a presigned URL needs X-Amz-Algorithm=%s, X-Amz-Date, and X-Amz-Expires of up to a week", signatureAlgorithm)
	case x.Keys.Now().Sub(signed) > life: // Clients know these two from any other denial only by S3's own words.
		return nil, withFields(errExpiredURL,
			"X-Amz-Expires", seconds, "Expires", signed.Add(life).Format(time.RFC3339), "ServerTime", serverTime(x.Keys.Now()))
	case signed.Sub(x.Keys.Now()) > clockSkew:
		return nil, withFields(accessDenied("Request is not valid yet"), "ServerTime", serverTime(x.Keys.Now()))
	}
	if err := x.Keys.Passed(signed.Add(time.Duration(seconds)*time.Second+1), errExpiredURL); err != nil { // The time may be in doubt.
		return nil, err
	}
	if slices.Contains(strings.Split(x.query.Get("X-Amz-SignedHeaders"), ";"), "x-amz-content-sha256") {
		s.payload = x.header("X-Amz-Content-Sha256")
	}
	return s, s.complete(code, x.query.Get("X-Amz-Credential"), x.query.Get("X-Amz-SignedHeaders"))
}

func serverTime(now time.Time) string { return now.UTC().Format(time.RFC3339) }

// complete takes any region: a cluster is in just one, whatever its clients call it.
func (s *signature) complete(code, credential, headers string) error {
	s.accessKey, s.scope, _ = strings.Cut(credential, "/")
	s.headers = strings.Split(headers, ";")
	scope := strings.Split(s.scope, "/")
	switch {
	case len(scope) != 4 || scope[0] != s.stamp[:len("20060102")] || scope[2] != "s3" && scope[2] != "s3express" || scope[3] != "aws4_request":
		return badRequest(code, "the credential must be KEY/DAY/REGION/s3/aws4_request, with the request's day")
	case s.last == "" || !slices.Contains(s.headers, "host"):
		return badRequest(code, "a signature is needed, and must cover the host")
	case hasRepeats(headers):
		return badRequest(code, "a signature names each header once")
	}
	return nil
}

// hasRepeats reports whether a list names a header twice, in any case. The text that is signed has a
// header's value each time that it is named, so it could be thousands of times as long as the request.
func hasRepeats(headers string) bool {
	seen := map[string]bool{}
	for name := range strings.SplitSeq(strings.ToLower(headers), ";") {
		if seen[name] {
			return true
		}
		seen[name] = true
	}
	return false
}

// checkAllSigned keeps whoever holds a presigned put from making it a copy of something else.
func (x *exchange) checkAllSigned() error {
	for name := range x.r.Header {
		name = strings.ToLower(name)
		if strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256" && !slices.Contains(x.signature.headers, name) {
			return withFields(accessDenied("the header %s is not signed", name), "HeadersNotSigned", name)
		}
	}
	return nil
}

// lowerHeaders moves back the headers that a signer has hoisted into the query.
func (x *exchange) lowerHeaders() {
	for parameter, values := range x.query {
		switch name := strings.ToLower(parameter); name {
		case "x-amz-algorithm", "x-amz-credential", "x-amz-expires", "x-amz-signedheaders":
			delete(x.query, parameter)
		default:
			if strings.HasPrefix(name, "x-amz-") {
				x.r.Header[http.CanonicalHeaderKey(name)] = values
				delete(x.query, parameter)
			}
		}
	}
}
