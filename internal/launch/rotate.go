package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

// Rotation changes keys of a cluster.json, in the file and in its cluster. Wherever
// it is interrupted, the keys in the file are valid.
type Rotation struct {
	// Lagging has the gateways that have not heard of the versions that Begin made, each with the reason.
	Lagging map[string]error
	// Spared has the ids of unfinished versions that are to outlive a rotation of admin_token, beside those in the file.
	Spared []string
	// MayEndNewest is the operator's word that no other file has a key's newest version, if this one lacks it.
	MayEndNewest bool

	path    string
	cluster client.Cluster
	// token is what the requests carry.
	token   string
	options client.Options
	lock    io.Closer
	// authority is nil unless the requests carry its token.
	authority *config.Authority
}

// OpenRotation locks the cluster.json at path until Close. Requests carry token if it
// is given, or else the authority's if that lies beside the file, or else the file's admin token.
func OpenRotation(ctx context.Context, path, token string, options client.Options) (_ *Rotation, err error) {
	r := &Rotation{token: token, options: options}
	if r.path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	if r.lock, err = lockFiles(ctx, filepath.Dir(r.path)); err != nil {
		return nil, err
	}
	if err := r.load(ctx); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Rotation) load(ctx context.Context) (err error) {
	if r.cluster, err = client.LoadCluster(r.path); err != nil {
		return err
	}
	if r.cluster.AdminToken == "" {
		return fmt.Errorf("%s has no admin_token, so it is for clients: name the operator's %s", r.path, ClusterFile)
	}
	if dir := filepath.Dir(r.path); r.token == "" && HoldsAuthority(dir) {
		if r.authority, err = config.LoadAuthority(dir); err != nil {
			return err
		}
		r.token = r.authority.AuthorityToken
		return r.forgetRemoved(ctx)
	}
	return nil
}

// forgetRemoved keeps new tokens from gateways whose removal the file has missed. The authority opens a rotation however old the file is.
func (r *Rotation) forgetRemoved(ctx context.Context) error {
	if r.authority == nil {
		return nil
	}
	var err error
	if r.authority, err = config.LoadAuthority(filepath.Dir(r.path)); err != nil { // What it has learnt before may be a thief's lie.
		return err
	}
	answers, err := askRecords(ctx, r.authority, r.cluster)
	if errors.Is(err, errDisputed) || errors.Is(err, errOtherAuthority) {
		return err
	}
	for _, records := range answers {
		r.authority.Learn(records.Nodes)
	}
	present := describeWithout(r.authority, r.cluster.RemovedGateways)
	for _, name := range present.RemovedGateways {
		if gone := r.authority.Member(name); gone != nil && !slices.Contains(present.Gateways, gone.URL()) {
			r.cluster.Gateways = slices.DeleteFunc(r.cluster.Gateways, func(url string) bool { return hostAndPort(url) == hostAndPort(gone.URL()) })
			if r.cluster.S3.Endpoint == gone.S3URL() {
				r.cluster.S3.Endpoint = present.S3.Endpoint
			}
		}
	}
	r.cluster.RemovedGateways = present.RemovedGateways
	r.options.Transport, err = newAuthorityTransport(r.authority, r.cluster.CA, r.cluster.RemovedGateways)
	return err
}

// Close lets others change the file.
func (r *Rotation) Close() error { return r.lock.Close() }

// Begin gives the keys new versions, and saves them once the gateways know them. The old versions stay valid.
func (r *Rotation) Begin(ctx context.Context, names []string) error {
	next := r.cluster
	for _, name := range adminFirst(names) {
		err := r.call(r.cluster.Gateways, func(c *client.Client) error {
			token, err := c.BeginRotation(ctx, name, r.versionInFile(name))
			setToken(&next, name, token)
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := r.sync(ctx); err != nil {
		return err
	}
	if r.token == r.cluster.AdminToken {
		r.token = next.AdminToken
	}
	r.cluster = next
	// A gateway that has made the new versions may have been too slow to answer at first.
	if err := r.forgetRemoved(ctx); err != nil {
		return err
	}
	return rewriteDescription(r.path, r.authority, r.cluster)
}

// Finish ends every version of the keys but the one in the file. It fails unless every gateway of the cluster has confirmed that.
func (r *Rotation) Finish(ctx context.Context, names []string) error {
	// An interrupted Begin may have written cluster.json and not clients.json.
	if err := rewriteDescription(r.path, r.authority, r.cluster); err != nil {
		return err
	}
	if r.Lagging == nil { // Begin has not run, so find out which gateways answer.
		if err := r.sync(ctx); err != nil {
			return err
		}
	}
	gateways := slices.DeleteFunc(slices.Clone(r.cluster.Gateways), func(gateway string) bool { return r.Lagging[gateway] != nil })
	for _, name := range adminFirst(names) {
		err := r.call(gateways, func(c *client.Client) error {
			return c.FinishRotation(ctx, name, tokenOf(r.cluster, name), r.sparedBy(name)...)
		})
		if err != nil {
			return err
		}
	}
	var lagging map[string]string
	err := r.call(gateways, func(c *client.Client) (err error) {
		lagging, err = c.ConfirmRotations(ctx)
		return err
	})
	r.Lagging = nil
	for _, name := range slices.Sorted(maps.Keys(lagging)) {
		err = errors.Join(err, fmt.Errorf(`%s has not confirmed (%w), so bring it back or run "quarry node remove %[1]s": %[3]s`, name, client.ErrUnavailable, lagging[name]))
	}
	return err
}

// adminFirst orders the keys of a rotation. Until the old admin_token is stopped, whoever has it can begin versions of the others.
func adminFirst(names []string) []string {
	if i := slices.Index(names, config.AdminKey); i > 0 {
		return slices.Concat(names[i:i+1], names[:i], names[i+1:])
	}
	return names
}

// sync has the file's gateways learn of the new versions. It fails only if none does, since
// the others learn of them as soon as they reach the root group.
func (r *Rotation) sync(ctx context.Context) error {
	errs := make([]error, len(r.cluster.Gateways))
	var calls sync.WaitGroup
	for i, gateway := range r.cluster.Gateways {
		calls.Go(func() {
			errs[i] = r.call([]string{gateway}, func(c *client.Client) error { return c.SyncRotations(ctx) })
		})
	}
	calls.Wait()
	r.Lagging = map[string]error{}
	for i, err := range errs {
		if err != nil {
			r.Lagging[r.cluster.Gateways[i]] = err
		}
	}
	if len(r.Lagging) == len(errs) {
		return errs[0]
	}
	return nil
}

func (r *Rotation) call(gateways []string, request func(*client.Client) error) error {
	cluster := client.Cluster{Gateways: gateways, CA: r.cluster.CA, RemovedGateways: r.cluster.RemovedGateways, Token: r.cluster.AdminToken, AdminToken: r.token}
	c, err := client.New(cluster, r.options)
	if err != nil {
		return err
	}
	defer c.Close()
	if err = request(c); errors.Is(err, client.ErrUnknownOutcome) {
		// There is nothing to look at first: the file's keys are valid either way, and the next run supersedes this request.
		return fmt.Errorf("%w, so run the command again: %s", client.ErrUnavailable, err.Error())
	}
	return err
}
