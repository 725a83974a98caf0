package upgrade

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/test/testcluster"
)

// lastGateway remembers where the last write went.
type lastGateway struct{ host string }

func (l *lastGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		l.host = r.URL.Host
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestTenMetaNodesOfTheFirstReleaseFormCellsThatClientsFollow(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten meta nodes")
	}
	t.Parallel()
	const shards, files = 4, 16
	cluster := testcluster.Start(t, testcluster.Options{Meta: 10, Shards: shards, Gateways: 2, Program: testcluster.Release(t, releases[0])})
	cluster.WaitHealthy(t)
	last, written := &lastGateway{}, make([][]byte, files)
	writer, err := client.New(client.Cluster{Gateways: cluster.Gateways, Token: cluster.Token, AdminToken: cluster.AdminToken}, client.Options{Transport: last})
	if err != nil {
		t.Fatal(err)
	}
	// appendToAll returns the gateways that were used for each shard.
	appendToAll := func() (hosts [shards][]string) {
		for i := range files {
			file, record := writer.File(client.DefaultBucket, strconv.Itoa(i)), fmt.Append(nil, len(written[i]), "\n")
			if _, err := file.Append(t.Context(), record); err != nil {
				t.Fatal(err)
			}
			shard := entry.ShardOfName(file.String(), shards) - 1
			written[i], hosts[shard] = append(written[i], record...), append(hosts[shard], last.host)
		}
		return hosts
	}
	for range 5 { // The client comes to ask for the cells, of which this release knows nothing.
		appendToAll()
	}
	cluster.KillAll(t)
	cluster.UseProgram(testcluster.Binary(t))
	cluster.Up(t)

	gateways := slices.Sorted(slices.Values(cluster.Gateways))
	testcluster.Eventually(t, 5*testcluster.Timeout, func() error {
		hosts := appendToAll()
		status, err := writer.Status(t.Context())
		if len(status.Cells) != 2 || slices.ContainsFunc(status.Cells, func(c client.CellStatus) bool { return c.Shards != 2 || c.ShardsAway > 0 }) {
			return fmt.Errorf("the cells are %+v: %w", status.Cells, err)
		}
		var answer struct {
			ShardCells [shards]int `json:"shard_cells"`
		}
		cluster.Gateway(0).Do(t, http.MethodGet, "/v1/cells", nil).Decode(t, &answer)
		for shard, cell := range answer.ShardCells {
			if slices.ContainsFunc(hosts[shard], func(host string) bool { return !strings.HasSuffix(gateways[cell], host) }) {
				return fmt.Errorf("writes went to %v, though the shards' cells are %v", hosts, answer.ShardCells)
			}
		}
		return nil
	})
	cluster.WaitHealthy(t)
	for i, content := range written {
		cluster.File(t, strconv.Itoa(i)).WantContent(content)
	}
}
