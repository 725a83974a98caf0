package s3

import (
	"net/http"
	"strings"
	"testing"
)

const wholeBlock = `{"public_access_block": {"block_public_acls": true}}`

func TestALinkOpensNoFileOfABlockedBucket(t *testing.T) {
	blocked := newBucket(t)
	open := blocked
	open.name = new(*blocked.name + "-open")
	open.setNatively(`{"public_prefixes": [""]}`).Want(t, http.StatusOK)
	blocked.setNatively(wholeBlock).Want(t, http.StatusOK)
	blocked.put("a", []byte("secret"))
	blocked.native("POST", "a?link="+*open.name+"/linked", nil).Want(t, http.StatusOK)
	blocked.native("POST", "a?link="+*blocked.name+"/b", nil).Want(t, http.StatusOK)
	blocked.native("POST", "b?rename="+*open.name+"/renamed", nil).Want(t, http.StatusOK)
	for _, key := range []string{"linked", "renamed"} {
		open.want(key, []byte("secret"))
		open.stranger().Do(t, "GET", "/"+key, nil).Want(t, http.StatusForbidden)
	}
	wantIn(t, blocked.sendByHand("PUT", "a?acl", "", "X-Amz-Acl: private"), "200 OK")
}

func TestNoFileIsCalledPrivateWhileAnotherOfItsNamesIsPublic(t *testing.T) {
	b := newBucket(t)
	other := b
	other.name = new(*b.name + "-other")
	other.setNatively(wholeBlock).Want(t, http.StatusOK)
	b.setNatively(`{"public_prefixes": ["open/"]}`).Want(t, http.StatusOK)
	b.put("a", nil)
	b.native("POST", "a?link="+*b.name+"/open/a", nil).Want(t, http.StatusOK)
	b.native("POST", "a?link="+*other.name+"/a", nil).Want(t, http.StatusOK)
	for _, want := range []string{"NotImplemented", "200 OK"} {
		wantIn(t, b.sendByHand("PUT", "a?acl", "", "X-Amz-Acl: private"), want)
		wantIn(t, other.sendByHand("PUT", "a?acl", "", "X-Amz-Acl: private"), want)
		b.native("DELETE", "open/a", nil)
	}
}

func TestAnotherDocumentLiftsNoSafeguard(t *testing.T) {
	b := newBucket(t)
	b.setNatively(wholeBlock).Want(t, http.StatusOK)
	wantIn(t, b.sendByHand("PUT", "?publicAccessBlock", "<VersioningConfiguration/>"), "MalformedXML")
	b.setNatively(`{"public_prefixes": [""]}`).Want(t, http.StatusConflict)
}

func TestAnOriginKeepsItsRulesWhenAnotherIsAdded(t *testing.T) {
	b := newBucket(t)
	const rule = "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>https://a.example</AllowedOrigin></CORSRule></CORSConfiguration>"
	mayDelete := func(origin string) bool {
		return b.stranger().Do(t, "OPTIONS", "/a", nil, "Origin: "+origin, "Access-Control-Request-Method: DELETE").Status == http.StatusOK
	}
	wantIn(t, b.sendByHand("PUT", "?cors", rule), "200 OK")
	shown, _, _ := b.cluster.Run(t, "bucket", "settings", *b.name, "--cors-origin", "https://a.example", "--cors-origin", "https://b.example")
	equal(t, "whether the first origin may delete", mayDelete("https://a.example"), false)
	equal(t, "whether the second may", mayDelete("https://b.example"), true)
	wantIn(t, strings.Join(strings.Fields(string(shown)), " "), "CORS rule GET from https://a.example")

	b.setNatively(`{"cors_origins": []}`).Want(t, http.StatusOK)
	b.setNatively(`{"cors_origins": ["https://a.example"]}`).Want(t, http.StatusOK)
	equal(t, "whether an origin that was given anew may", mayDelete("https://a.example"), true)
}
