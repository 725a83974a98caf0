package attacks_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// wantGatewayUnder fails if the gateway has ever had more memory.
func wantGatewayUnder(t *testing.T, cluster *testcluster.Cluster, mostMiB int) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.Node("gateway-1").PID()))
	found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		t.Skipf("the gateway's memory cannot be read: %v", err)
	}
	if kib, _ := strconv.Atoi(string(found[1])); kib>>10 > mostMiB {
		t.Fatalf("the gateway has taken %d MiB, want at most %d", kib>>10, mostMiB)
	}
}

// exchangeWhole sends a request, and returns the body of an answer that has some status.
func exchangeWhole(t *testing.T, cluster *testcluster.Cluster, key client.NewKey, h head, body string, status int) string {
	t.Helper()
	h.length = len(body)
	text, err := io.ReadAll(wantStatus(t, h.target, send(t, cluster, key, h, body), status).Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func newBucketAdmin(t *testing.T, cluster *testcluster.Cluster) (key client.NewKey) {
	t.Helper()
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "tenant", "right": "admin", "buckets": ["own"]}`)).Want(t, 200).Decode(t, &key)
	return key
}

func TestASignatureThatNamesAHeaderOftenTakesLittleMemory(t *testing.T) {
	cluster := start(t, 0)
	for _, signed := range []string{strings.Repeat("a;", 7900), "a;A;"} {
		conn, err := net.Dial("tcp", address(cluster.S3.Endpoint))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		now := time.Now().UTC()
		_, _ = fmt.Fprintf(conn, "GET /default/x HTTP/1.1\r\nHost: localhost\r\nX-Amz-Date: %s\r\nX-Amz-Content-Sha256: UNSIGNED-PAYLOAD\r\na: %s\r\n"+
			"Authorization: AWS4-HMAC-SHA256 Credential=QK0DEFAULT0000000000/%s/any/s3/aws4_request, Signature=0, SignedHeaders=%shost\r\n\r\n",
			now.Format("20060102T150405Z"), strings.Repeat("v", 15800), now.Format("20060102"), signed)
		wantStatus(t, "a signature with repeats", conn, http.StatusBadRequest)
	}
	wantGatewayUnder(t, cluster, 200)
}

func TestACompletionInALongNamespaceTakesLittleMemory(t *testing.T) {
	cluster := start(t, 0)
	body := `<C xmlns="` + strings.Repeat("u", 100_000) + `"><Part><PartNumber>1</PartNumber><ETag>x</ETag>` + strings.Repeat("<a/>", 3000) + `</Part></C>`
	exchangeWhole(t, cluster, newKey(t, cluster), head{s3: true, method: "POST", target: "/default/k?uploadId=none"}, body, http.StatusNotFound)
	wantGatewayUnder(t, cluster, 200)
}

func TestRefusalsQuoteLittleOfALongRequest(t *testing.T) {
	cluster := start(t, 0)
	key := newKey(t, cluster)
	for _, one := range []string{
		"default/a 1\nQuarry-TTL: " + strings.Repeat("\x01", 4000) + "\n\nx",
		"default/a 1\nQuarry-Expires-At: " + strings.Repeat("<", 4000) + "\n\nx",
		strings.Repeat("&", 4000) + "/a 1\n\nx",
	} {
		const appends = 100
		answer := exchangeWhole(t, cluster, key, head{method: "POST", target: "/v1/appends"}, strings.Repeat(one, appends), http.StatusOK)
		if len(answer) > 256*appends {
			t.Errorf("%.30q is refused in %d bytes", one, len(answer)/appends)
		}
	}
	document := "<Delete><Object><Key>a</Key><" + strings.Repeat("e", mib) + "/></Object></Delete>"
	if answer := exchangeWhole(t, cluster, key, head{s3: true, method: "POST", target: "/default?delete="}, document, http.StatusOK); len(answer) > 8<<10 {
		t.Errorf("an unknown element is refused in %d bytes", len(answer))
	}
}

func TestRulesAreCountedAsTheyAreDecoded(t *testing.T) {
	cluster := start(t, 0)
	body := `{"rules":[` + strings.Repeat("{},", 1_398_000) + "{}]}"
	exchangeWhole(t, cluster, newBucketAdmin(t, cluster), head{method: "PUT", target: "/v1/buckets/own"}, body, http.StatusBadRequest)
	wantGatewayUnder(t, cluster, 200)
}

func TestUnfinishedBodiesOfRulesAreCharged(t *testing.T) {
	const connections = 200
	cluster := start(t, connections)
	body := `{"rules": [{"prefix": "` + strings.Repeat("p", 4*mib-100)
	to, text := head{method: "PUT", target: "/v1/buckets/own", length: len(body) + 1}.wire(t, cluster, newBucketAdmin(t, cluster))
	text = append(text, body...)
	for range connections {
		conn, err := net.Dial("tcp", to)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(20 * time.Millisecond))
		_, _ = conn.Write(text) // It may be refused.
	}
	cluster.Gateway(0).Do(t, "PUT", testcluster.FilePath("a"), []byte("still served")).Want(t, 200)
	wantGatewayUnder(t, cluster, 600)
}

func TestUnreadAnswersWithRulesAreCharged(t *testing.T) {
	const connections = 100
	cluster := start(t, connections)
	key := newBucketAdmin(t, cluster)
	rules := make([]string, 1000)
	for i := range rules {
		rules[i] = fmt.Sprintf(`{"prefix": "%d%s", "ttl_seconds": 1000}`, i, strings.Repeat("<", 1000))
	}
	exchangeWhole(t, cluster, key, head{method: "PUT", target: "/v1/buckets/own"}, `{"rules": [`+strings.Join(rules, ",")+"]}", http.StatusOK)
	for range connections {
		answer, err := http.ReadResponse(bufio.NewReader(send(t, cluster, key, head{method: "GET", target: "/v1/buckets/own"}, "")), nil)
		if err != nil {
			t.Fatal(err)
		}
		if answer.StatusCode == http.StatusTooManyRequests {
			cluster.Gateway(0).Do(t, "PUT", testcluster.FilePath("a"), []byte("still served")).Want(t, 200)
			return
		}
	}
	wantGatewayUnder(t, cluster, 300) // The kernel may have had room for the answers.
}

func TestLongConditionsReachNoShard(t *testing.T) {
	cluster := start(t, 0)
	key := newKey(t, cluster)
	document := "<Delete><Object><Key>a</Key><ETag>" + strings.Repeat(",", 4_100_000) + "</ETag></Object></Delete>"
	if answer := exchangeWhole(t, cluster, key, head{s3: true, method: "POST", target: "/default?delete="}, document, http.StatusOK); !strings.Contains(answer, "InvalidArgument") {
		t.Errorf("the answer is %.300s", answer)
	}
	commas := []string{"If-Match: " + strings.Repeat(",", 30_000)}
	exchangeWhole(t, cluster, key, head{method: "DELETE", target: "/v1/files/default/a", headers: commas}, "", http.StatusBadRequest)
	exchangeWhole(t, cluster, key, head{s3: true, method: "DELETE", target: "/default/a", headers: commas}, "", http.StatusBadRequest)
}
