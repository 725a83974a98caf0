package s3api

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// boto3, awscli 1 and s3cmd presign URLs with Signature Version 2 unless they are told otherwise. It covers only
// some parameters: not a listing's prefix, for example. So it is taken only in the URL of an object.

// signatureV2 reads the signature of such a URL, and moves back the headers that its signer has hoisted into it.
func (x *exchange) signatureV2() (*signature, error) {
	s := &signature{accessKey: x.query.Get("AWSAccessKeyId"), stamp: x.query.Get("Expires"), last: x.query.Get("Signature"), payload: unsignedPayload}
	if err := x.Keys.AwaitTime(x.r.Context()); err != nil {
		return nil, err
	}
	expires, err := parseNumber("Expires", s.stamp)
	switch {
	case s.accessKey == "" || s.last == "" || err != nil:
		return nil, accessDenied("a URL of Signature Version 2 needs AWSAccessKeyId, Signature, and Expires in seconds since 1970")
	case x.key == "":
		return nil, errOldSignature
	case x.Keys.Now().Unix() > expires:
		return nil, withFields(errExpiredURL, "Expires", time.Unix(expires, 0).UTC().Format(time.RFC3339), "ServerTime", serverTime(x.Keys.Now()))
	}
	if err := x.Keys.Passed(time.Unix(min(expires, math.MaxUint32)+1, 0), errExpiredURL); err != nil { // The time may be in doubt.
		return nil, err
	}
	for _, parameter := range []string{"AWSAccessKeyId", "Expires", "Signature"} {
		x.query.Del(parameter)
	}
	for parameter, values := range x.query {
		if slices.Contains(signedInV2, parameter) && slices.ContainsFunc(values, hidesParameter) {
			return nil, invalidArgument("in Signature Version 2, the value of %s cannot have & before the name of another parameter", parameter)
		}
		name := strings.ToLower(parameter)
		if !strings.HasPrefix(name, "x-amz-") && name != "content-type" && name != "content-md5" {
			continue
		}
		// With a line break, one header could swallow the next, such as an append's offset, and leave the signed text as it is.
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(strings.Join(values, ",")) {
			return nil, invalidArgument("the parameter %.80q cannot be a header", parameter)
		}
		if x.query.Del(parameter); !x.has(name) {
			x.r.Header[http.CanonicalHeaderKey(name)] = values
		}
	}
	return s, nil
}

// hidesParameter reports whether a value has swallowed a later parameter, which leaves the signed text as it is.
func hidesParameter(value string) bool {
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(part string) bool {
		name, _, _ := strings.Cut(part, "=")
		return slices.Contains(signedInV2, name)
	})
}

func (x *exchange) verifyV2(secret string) error {
	var names []string
	for name := range x.r.Header {
		if name = strings.ToLower(name); strings.HasPrefix(name, "x-amz-") {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	value := func(name string) string { return strings.TrimSpace(x.header(name)) }
	lines := []string{x.r.Method, value("Content-Md5"), value("Content-Type"), x.signature.stamp}
	for _, name := range names {
		lines = append(lines, name+":"+value(name))
	}
	text, hash := strings.Join(append(lines, x.resourceV2()), "\n"), hmac.New(sha1.New, []byte(secret))
	hash.Write([]byte(text))
	if !hmac.Equal([]byte(x.signature.last), base64.StdEncoding.AppendEncode(nil, hash.Sum(nil))) {
		return withFields(errWrongSignature, "StringToSign", text, "SignatureProvided", x.signature.last)
	}
	return nil
}

// resourceV2 is the path as it was sent, from the bucket on, with the parameters that are signed.
func (x *exchange) resourceV2() string {
	var resource strings.Builder
	if x.r.URL.Path != "/"+x.name() { // The bucket is in the host's name.
		resource.WriteString("/" + x.bucket)
	}
	resource.WriteString(x.r.URL.EscapedPath())
	separator := "?"
	for _, parameter := range signedInV2 {
		if !x.query.Has(parameter) {
			continue
		}
		resource.WriteString(separator + parameter)
		if separator = "&"; x.query.Get(parameter) != "" {
			resource.WriteString("=" + x.query.Get(parameter))
		}
	}
	return resource.String()
}

// signedInV2 is sorted. It has every parameter that a request about an object heeds, so whoever holds a URL can add none.
// Signers have fixed lists that lack the newest, such as attributes. Those requests need Version 4.
var signedInV2 = func() []string {
	parameters := []string{"versionId"}
	for _, r := range routes {
		if r.level == onObject {
			parameters = append(parameters, strings.Fields(r.parameter+" "+r.options)...)
		}
	}
	slices.Sort(parameters)
	return slices.Compact(parameters)
}()
