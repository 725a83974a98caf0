package faults

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

func TestAChangeOfClassOrMetadataLeavesLiveLogsWhole(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.run(func() {
		d.strike(&history.Fault{Kind: "copies of logs onto themselves"}, func() { d.load.Recopy(t.Context()) })
	}, "logs stay whole")
}

func TestRuleCommandsThatRunTogetherAllHold(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	const prefixes = 8
	prefix := func(index int) string { return fmt.Sprintf("keep%d/", index) }
	type rule struct {
		Prefix string
		TTL    int `json:"ttl_seconds"`
	}
	round := func(ttl int) {
		var commands sync.WaitGroup
		for index := range prefixes {
			commands.Go(func() {
				d.command(d.cluster.Dir, prefix(index), ttl, "bucket", "rule", "logs/"+prefix(index), "--ttl", fmt.Sprint(ttl, "s"))
			})
		}
		commands.Wait()
		for index := range prefixes {
			d.look(prefix(index), func() any {
				var bucket struct{ Rules []rule }
				answer, err := d.cluster.Admin(index%2).Persist(t.Context(), "GET", "/v1/buckets/logs", nil)
				must(t, err)
				answer.Want(t, http.StatusOK).Decode(t, &bucket)
				if at := slices.IndexFunc(bucket.Rules, func(r rule) bool { return r.Prefix == prefix(index) }); at >= 0 {
					return bucket.Rules[at].TTL
				}
				return "no rule"
			})
		}
	}
	d.run(func() {
		d.command(d.cluster.Dir, "logs exists", true, "bucket", "create", "logs")
		round(1000)
		d.strike(&history.Fault{Kind: "kill the meta leader among commands"}, func() {
			var commands sync.WaitGroup
			victim := d.leader()
			commands.Go(func() { round(2000) })
			d.kill(victim)()
			commands.Wait()
		})
		round(3000)
	}, "commands hold")
}

func TestAGatewayThatStartsBeforeTheMetadataDeniesNoBucket(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	exists := func() any {
		ctx, cancel := context.WithTimeout(t.Context(), outage)
		defer cancel()
		if answer, _ := d.cluster.Gateway(0).Try(ctx, "HEAD", "/v1/buckets/logs", nil); answer.Status == http.StatusOK || answer.Status == http.StatusNotFound {
			return answer.Status == http.StatusOK
		}
		return nil
	}
	d.run(func() {
		d.command(d.cluster.Dir, "logs exists", true, "bucket", "create", "logs")
		d.strike(&history.Fault{Kind: "gateways start before the meta nodes"}, func() {
			d.each(d.cluster.Role("meta"), (*node).Kill)
			d.each(d.cluster.Role("gateway"), (*node).Restart)
			poll(ordeal, func() bool {
				d.look("logs exists", exists)
				return false
			})
			d.each(d.cluster.Role("meta"), (*node).Restart)
		})
		d.cluster.WaitHealthy(t)
		poll(testcluster.Timeout, func() (said bool) {
			d.look("logs exists", func() any {
				state := exists()
				said = state != nil
				return state
			})
			return said
		})
	}, "commands hold")
}

func TestPromisesHoldOverHTTPS(t *testing.T) {
	d := newDrill(t, testcluster.Options{Gateways: 3})
	secure := d.useHTTPS()
	d.run(func() {
		d.nemesis.run([]fault{
			{"kill a gateway", func() func() { return d.kill(secure[0]) }},
			{"pause a gateway", func() func() { return d.pause(ordeal, secure[1]) }},
			{"kill the meta leader", func() func() { return d.kill(d.leader()) }},
		}, 1)
	})
}

func TestPutsOverHTTPSOutliveTheirSenders(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.useHTTPS()
	d.run(func() {
		d.strike(&history.Fault{Kind: "clients that leave"}, func() { d.load.Leave(t.Context(), time.Minute) })
	}, "unheard writes")
}

// useHTTPS has all gateways but the first serve HTTPS, as they would off loopback, and returns them.
// Clients use only those. The first stays as it is, for the drill's own questions.
func (d *drill) useHTTPS() []*node {
	secure := d.cluster.Role("gateway")[1:]
	authority, err := os.ReadFile(filepath.Join(identityOf(secure[0]), "ca.crt"))
	must(d.t, err)
	d.clients.Gateways, d.clients.TLS = nil, &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	d.clients.TLS.RootCAs.AppendCertsFromPEM(authority)
	for _, gateway := range secure {
		gateway.Kill(d.t)
		path := filepath.Join(identityOf(gateway), "node.json")
		identity := readFields(d.t, path)
		identity["public_tls"] = json.RawMessage("true")
		writeFields(d.t, path, identity)
		gateway.Restart(d.t)
		d.clients.Gateways = append(d.clients.Gateways, strings.Replace(gateway.HTTP, "http:", "https:", 1))
		gateway.HTTP = d.cluster.Gateways[0] // WaitHealthy speaks no TLS.
	}
	d.cluster.WaitHealthy(d.t)
	return secure
}
