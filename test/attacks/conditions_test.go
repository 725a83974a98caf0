package attacks_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// A key for one bucket sends DeleteObjects whose ETag is 4 MiB of commas, on eight connections. Another
// key appends to another bucket, 50 times a second.
func TestLongConditionsOfOneKeyFailNoOthersWrites(t *testing.T) {
	knownbug.Open(t, "delete-conditions-stall-shard")
	const connections, requestsEach = 8, 3
	cluster := testcluster.Start(t, testcluster.Options{Stores: 3, Shards: 1})
	var key client.NewKey
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/other", nil).Want(t, 200)
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "hostile", "right": "write", "buckets": ["other"]}`)).Want(t, 200).Decode(t, &key)

	round := func(filler string) (statuses map[int]int, slowest time.Duration) {
		body := "<Delete><Object><Key>a</Key>" + filler + "</Object></Delete>"
		to, text := head{s3: true, method: "POST", target: "/other?delete", length: len(body)}.wire(t, cluster, key)
		var hostile, honest sync.WaitGroup
		for range connections {
			hostile.Go(func() {
				for range requestsEach {
					if conn, err := net.Dial("tcp", to); err == nil {
						_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
						_, _ = conn.Write([]byte(string(text) + body))
						_, _ = http.ReadResponse(bufio.NewReader(conn), nil)
						_ = conn.Close()
					}
				}
			})
		}
		ctx, stop := context.WithCancel(t.Context())
		go func() { hostile.Wait(); stop() }()
		var mu sync.Mutex
		for statuses = map[int]int{}; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			honest.Go(func() {
				began := time.Now()
				answer, _ := cluster.Gateway(0).Try(t.Context(), "POST", "/v1/files/default/log?append", strings.NewReader("a line\n"))
				mu.Lock()
				defer mu.Unlock()
				statuses[answer.Status]++
				slowest = max(slowest, time.Since(began).Round(time.Millisecond))
			})
		}
		honest.Wait()
		return statuses, slowest
	}
	describe := func(statuses map[int]int, slowest time.Duration) string {
		return fmt.Sprintf("the other key's appends got the statuses %v, and the slowest took %v", statuses, slowest)
	}
	commas := strings.Repeat(",", 4_100_000)
	statuses, slowest := round("<!--" + commas + "-->")
	if t.Log("control, with the commas in a comment:", describe(statuses, slowest)); len(statuses) != 1 || statuses[200] == 0 {
		t.Skip("the control failed")
	}
	if statuses, slowest = round("<ETag>" + commas + "</ETag>"); len(statuses) != 1 || statuses[200] == 0 {
		t.Fatal(describe(statuses, slowest))
	}
}
