package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// sendByHand signs and sends what no SDK would. Each header is "Name: value".
func (b bucket) sendByHand(method, keyAndQuery, body string, headers ...string) string {
	r := must(http.NewRequest(method, b.url(keyAndQuery), strings.NewReader(body)))(b.t)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Add(name, value)
	}
	must(0, v4.NewSigner().SignHTTP(b.t.Context(), b.keys(), r, "UNSIGNED-PAYLOAD", "s3", "any", time.Now()))(b.t)
	return send(b.t, r)
}

func TestNoPieceOfALifecycleIsDropped(t *testing.T) {
	b := newBucket(t)
	const (
		document = "<LifecycleConfiguration><Rule><Status>Enabled</Status>%s</Rule></LifecycleConfiguration>"
		filter   = "<Filter><Prefix>tmp/</Prefix></Filter>"
		expiry   = "<Expiration><Days>1</Days></Expiration>"
	)
	for _, rule := range []string{
		"<Filter>tmp/</Filter>" + expiry,
		`<Filter Prefix="tmp/"/>` + expiry,
		"<Filter><![CDATA[tmp/]]></Filter>" + expiry,
		"<Filter><Prefix><Value>tmp/</Value></Prefix></Filter>" + expiry,
		"<Filter><Prefix>tmp/</Prefix><Prefix/></Filter>" + expiry,
		filter + "<Filter><Prefix/></Filter>" + expiry,
		"<Prefix>tmp/</Prefix><Prefix/>" + expiry,
		"tmp/" + expiry,
		filter + "<Status>Disabled</Status><Status>Enabled</Status>" + expiry,
		filter + "<Expiration><Days>365</Days><Days>1</Days></Expiration>",
		filter + "<Expiration><DaysAfterInitiation>1</DaysAfterInitiation></Expiration>",
		filter + "<Expiration><Days>1</Days><StorageClass>STANDARD_IA</StorageClass></Expiration>",
		expiry + "</Rule></LifecycleConfiguration><LifecycleConfiguration><Rule>" + filter,
	} {
		if answer := b.sendByHand("PUT", "?lifecycle", fmt.Sprintf(document, rule)); !strings.HasPrefix(answer, "400") {
			t.Errorf("%s gets %s", rule, answer)
		}
	}
	equal(t, "the expiry", b.put("tmp/a", nil).Expiration, nil)

	sound := "\ufeff<?xml version=\"1.0\"?>\n" + strings.Replace(fmt.Sprintf(document, "\n <!-- why -->"+filter+expiry), ">", ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`, 1) + "\n"
	wantIn(t, b.sendByHand("PUT", "?lifecycle", sound), "200 OK")
	equal(t, "whether the rule covers its prefix alone", b.put("tmp/a", nil).Expiration != nil && b.put("kept", nil).Expiration == nil, true)
}

func TestNoPieceOfADeletionIsDropped(t *testing.T) {
	b := newBucket(t)
	b.put("a", nil)
	for _, object := range []string{
		"<Object><Key>a<b>/c</b></Key></Object>",
		"<Object><Key>other</Key><Key>a</Key></Object>",
		`<Object ETag="other"><Key>a</Key></Object>`,
		"<Object><Key>a</Key><Size/></Object>",
		"<Object><Key>a</Key></Object><ETag>other</ETag>",
	} {
		if answer := b.sendByHand("POST", "?delete", "<Delete>"+object+"</Delete>"); !strings.HasPrefix(answer, "400") {
			t.Errorf("%s gets %s", object, answer)
		}
	}
	b.want("a", nil)
}

func TestNoPieceOfARuleInJSONIsDropped(t *testing.T) {
	b := newBucket(t)
	for _, rules := range []string{
		`[{"prefix": null, "ttl_seconds": 1}]`,
		`[{"prefix": "tmp/", "ttl_seconds": 1, "Prefix": ""}]`,
		`[{"prefix": "tmp/", "ttl_seconds": 9}], "rules": [{"ttl_seconds": 1}]`,
		`[{"prefx": "tmp/", "ttl_seconds": 1}]`,
	} {
		b.cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"rules": `+rules+`}`)).WantError(t, http.StatusBadRequest, "bad_request")
	}
}

func TestAMalformedConditionIsNotTakenForNone(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("kept"))
	b.put("other", nil)
	copied, renamed := "X-Amz-Copy-Source: "+*b.name+"/other", "X-Amz-Rename-Source: other"
	for _, c := range []struct {
		target, status string
		headers        []string
	}{
		{"a", "412", []string{"If-Match: "}},
		{"a", "400", []string{"If-None-Match: "}},
		{"a", "400", []string{`If-None-Match: "*"`}},
		{"a", "400", []string{copied, "X-Amz-Copy-Source-If-None-Match: "}},
		{"a", "400", []string{copied, "X-Amz-Copy-Source-If-Unmodified-Since: 2001-01-01"}},
		{"a", "400", []string{copied, "X-Amz-Copy-Source-If-Modified-Since: "}},
		{"a?renameObject", "400", []string{renamed, "If-None-Match: "}},
		{"a?renameObject", "400", []string{renamed, "X-Amz-Rename-Source-If-None-Match: "}},
	} {
		if answer := b.sendByHand("PUT", c.target, "", c.headers...); !strings.HasPrefix(answer, c.status) {
			t.Errorf("%q gets %s", c.headers, answer)
		}
	}
	b.want("a", []byte("kept"))
}

func TestNothingOfACopyOrARenameIsDropped(t *testing.T) {
	b := newBucket(t)
	b.put("from", []byte("source"))
	b.put("to", []byte("kept"))
	const checksum, renameSource = "X-Amz-Checksum-Crc32: AAAAAA==", "X-Amz-Rename-Source: from"
	wantIn(t, b.sendByHand("PUT", "to", "", "X-Amz-Copy-Source: "+*b.name+"/from", checksum), "NotImplemented")
	wantIn(t, b.sendByHand("PUT", "to?renameObject", "", renameSource, checksum), "NotImplemented")
	wantIn(t, b.sendByHand("PUT", "to?renameObject", "body", renameSource), "InvalidRequest")
	b.want("to", []byte("kept"))
}
