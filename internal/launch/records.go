package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

const (
	askTimeout = 5 * time.Second
	// othersTimeout is how long the other gateways have after one's current answer, which may be a thief's.
	othersTimeout = time.Second
)

// errDisputed ends a command, since going on would hand the tokens to whichever gateway lies.
var errDisputed = errors.New("the gateways call each other removed, so one may be in a thief's hands: " +
	`use the newest ` + config.AuthorityFile + `, or add "removed": true to the stolen one's entry in this`)

// errOtherAuthority follows the URL of a gateway that refuses the authority's token.
var errOtherAuthority = errors.New("belongs to another cluster than this " + config.AuthorityFile + ", or has another authority_token in its node.json: " +
	"use the newest " + config.AuthorityFile + ", or change the authority_token once more, as docs/operations.md says")

// authorityTransport puts a gateway's own token in the place of the authority's. An address
// that is no gateway's, such as a proxy's, may lead to any of them, and so gets the authority's.
type authorityTransport struct {
	next      http.RoundTripper
	authority *config.Authority
}

func newAuthorityTransport(authority *config.Authority, ca string, removed []string) (http.RoundTripper, error) {
	tlsConfig, err := client.Cluster{CA: ca, RemovedGateways: removedGateways(authority, removed)}.TLSConfig()
	return authorityTransport{&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, authority}, err
}

// AsAuthority returns a client of the cluster.json at path that acts in the authority's name, or nil if no authority.json lies beside it.
func AsAuthority(path string, options client.Options) (*client.Client, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil || !HoldsAuthority(filepath.Dir(path)) {
		return nil, err
	}
	cluster, err := client.LoadCluster(path)
	if err != nil {
		return nil, err
	}
	authority, err := config.LoadAuthority(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if options.Transport, err = newAuthorityTransport(authority, cluster.CA, cluster.RemovedGateways); err != nil {
		return nil, err
	}
	cluster.AdminToken = authority.AuthorityToken
	return client.New(cluster, options)
}

func (t authorityTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if name := gatewayAt(t.authority, request.URL.Host); name != "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+t.authority.AuthorityTokenFor(name))
	}
	return t.next.RoundTrip(request)
}

// gatewayAt returns the name of the gateway to which the authority has last given a host and port, if any.
func gatewayAt(authority *config.Authority, address string) string {
	for _, m := range slices.Backward(gatewaysOf(authority)) {
		if !m.Void && hostAndPort(m.URL()) == address {
			return m.Name
		}
	}
	return ""
}

// askRecords asks all gateways at once, in the authority's name. It returns the records of
// those that answer, unless they are removed by the word of the authority, of the caller, or of any answer.
func askRecords(ctx context.Context, authority *config.Authority, cluster client.Cluster) (answers []config.Records, err error) {
	gateways := cluster.Gateways
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	all, errs := make([]answer, len(gateways)), make([]error, len(gateways))
	var asking sync.WaitGroup
	for i, gateway := range gateways {
		asking.Go(func() {
			if all[i], errs[i] = askGateway(ctx, authority, cluster, gateway); all[i].Current {
				time.AfterFunc(othersTimeout, cancel)
			}
		})
	}
	asking.Wait()
	var disputed error
	for i, one := range all {
		if slices.ContainsFunc(all, func(other answer) bool { return other.removes(one.gateway) }) {
			errs[i] = fmt.Errorf("%s answers as %s, which is said to be removed", gateways[i], one.gateway)
			disputed = errDisputed
		} else if errs[i] == nil {
			answers = append(answers, one.Records)
		}
	}
	if len(answers) == 0 {
		return nil, cmp.Or(disputed, cmp.Or(errs...))
	}
	return answers, nil
}

// answer is a gateway's records, and its name: that in its certificate, or over plain HTTP that of its address.
type answer struct {
	config.Records
	gateway string
}

func (a answer) removes(name string) bool {
	return name != "" && slices.ContainsFunc(a.Nodes, func(n config.NodeRecord) bool { return n.Name == name && n.Removed })
}

// askGateway trusts only the cluster's CA at an address that the authority gave out. At one of the operator's, it trusts what the description does.
func askGateway(ctx context.Context, authority *config.Authority, cluster client.Cluster, gateway string) (records answer, err error) {
	if slices.Contains(generatedURLs(authority), gateway) {
		cluster.CA = authority.CA
	}
	name := gatewayAt(authority, hostAndPort(gateway))
	if isPlain(gateway) && slices.Contains(removedGateways(authority, cluster.RemovedGateways), name) {
		return records, fmt.Errorf("%s is the address of %s, which was removed", gateway, name)
	}
	transport, err := newAuthorityTransport(authority, cluster.CA, cluster.RemovedGateways)
	if err != nil {
		return records, err
	}
	asker := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway+"/v1/records", http.NoBody)
	if err != nil {
		return records, err
	}
	request.Header.Set("Authorization", "Bearer "+authority.AuthorityToken)
	response, err := asker.Do(request)
	if err != nil {
		return records, err
	}
	defer response.Body.Close()
	if records.gateway = name; response.TLS != nil {
		records.gateway = response.TLS.PeerCertificates[0].Subject.CommonName
	}
	switch response.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(response.Body).Decode(&records.Records)
		return records, err
	case http.StatusUnauthorized:
		return records, fmt.Errorf("%s %w", gateway, errOtherAuthority)
	default:
		return records, errors.New(gateway + " answered " + response.Status)
	}
}

// anyCurrent reports whether some answer has every removal, so that an authority which has learnt from it lacks none.
func anyCurrent(answers []config.Records) bool {
	return slices.ContainsFunc(answers, func(r config.Records) bool { return r.Current })
}

// renewTokens replaces the keys of a cluster.json that were rotated without it. It goes
// only by current records, as a gateway that is behind would bring an ended key back.
// It takes the newest version, also for a file that is made anew: the older ones are about to end.
func renewTokens(cluster *client.Cluster, file string, answers []config.Records) {
	_, err := os.Stat(file)
	madeAnew := errors.Is(err, fs.ErrNotExist)
	for _, records := range answers {
		for name, valid := range records.Keys {
			if records.Current && len(valid) > 0 && (madeAnew || !slices.Contains(valid, tokenOf(*cluster, name))) {
				setToken(cluster, name, valid[len(valid)-1])
			}
		}
	}
}
