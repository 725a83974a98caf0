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
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

const askTimeout = 5 * time.Second

// authorityTransport puts a gateway's own token in the place of the authority's. An address
// that is no gateway's, such as a proxy's, may lead to any of them, and so gets the authority's.
type authorityTransport struct {
	next      http.RoundTripper
	authority *config.Authority
}

func newAuthorityTransport(authority *config.Authority, ca string) (http.RoundTripper, error) {
	tlsConfig, err := client.Cluster{CA: ca, RemovedGateways: removedGateways(authority)}.TLSConfig()
	return authorityTransport{&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, authority}, err
}

func (t authorityTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for _, m := range slices.Backward(t.authority.Members) {
		if m.Role == config.Gateway && !m.Void && m.URL() == request.URL.Scheme+"://"+request.URL.Host {
			request = request.Clone(request.Context())
			request.Header.Set("Authorization", "Bearer "+t.authority.AuthorityTokenFor(m.Name))
			break
		}
	}
	return t.next.RoundTrip(request)
}

// askRecords asks all gateways at once, in the authority's name. It returns as soon as
// one has current records, and otherwise those of every gateway that answers.
func askRecords(ctx context.Context, authority *config.Authority, gateways []string) (answers []config.Records, err error) {
	transport, err := newAuthorityTransport(authority, authority.CA)
	if err != nil {
		return nil, err
	}
	asker := &http.Client{Transport: transport}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	all, errs := make([]config.Records, len(gateways)), make([]error, len(gateways))
	var asking sync.WaitGroup
	for i, gateway := range gateways {
		asking.Go(func() {
			if all[i], errs[i] = askGateway(ctx, asker, gateway, authority.AuthorityToken); all[i].Current {
				cancel()
			}
		})
	}
	asking.Wait()
	for i, records := range all {
		if errs[i] == nil {
			answers = append(answers, records)
		}
	}
	if len(answers) == 0 {
		return nil, cmp.Or(errs...)
	}
	return answers, nil
}

func askGateway(ctx context.Context, asker *http.Client, gateway, token string) (records config.Records, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway+"/v1/records", http.NoBody)
	if err != nil {
		return records, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := asker.Do(request)
	if err != nil {
		return records, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return records, json.NewDecoder(response.Body).Decode(&records)
	case http.StatusUnauthorized:
		return records, fmt.Errorf("%s belongs to another cluster than this %s", gateway, config.AuthorityFile)
	default:
		return records, errors.New(gateway + " answered " + response.Status)
	}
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
