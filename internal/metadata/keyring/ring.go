package keyring

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Root is the root group, as meta.Client offers it.
type Root interface {
	Roster() *roster.Roster
	CachedRoster() *roster.Roster
	ShardTime() time.Time
	ClusterTime() time.Time
	Heard() int64
	AskTime(context.Context)
	Leap() (leap time.Duration, known bool)
	RefreshRoster(context.Context) (*roster.Roster, error)
	ChangeRosterOnce(context.Context, *roster.Command) (*roster.Roster, *roster.Receipt, error)
}

const authorityName = "authority_token"

// Ring is a gateway's keys.
type Ring struct {
	// Gateway is the name of this gateway. It may be set before the first request.
	Gateway string

	rt        task.Runtime
	root      Root
	secrets   config.Secrets
	authority *Key

	trust *trust
	// askingTime lets one request at a time ask for it.
	askingTime atomic.Bool
	indexing   sync.Mutex
	index      atomic.Pointer[index]
	// ended has the ids of versions that the roster may still list.
	ended sync.Map
}

// index is the keys of a roster, with their secrets worked out.
type index struct {
	revocations, rotations uint64
	created                int
	byID                   map[string]*Key
}

// describes reports whether the index is up to date. Comparing counts is enough, as no change of the keys leaves them all as they once were.
func (i *index) describes(r *roster.Roster) bool {
	return i.byID != nil && i.revocations == r.Revocations && i.rotations == r.Rotations && i.created == len(r.Keys)
}

// New returns the ring of a gateway that has these secrets in its identity.
func New(rt task.Runtime, root Root, secrets config.Secrets) *Ring {
	r := &Ring{rt: rt, root: root, secrets: secrets, trust: newTrust(rt, root), authority: &Key{right: Admin, cluster: true, name: authorityName}}
	r.index.Store(&index{})
	return r
}

// ByToken returns the key that a bearer token stands for. An error other than
// ErrUnknown means that the gateway cannot tell just now.
func (r *Ring) ByToken(ctx context.Context, token string) (*Key, error) {
	id, secret, named := strings.Cut(token, tokenSeparator)
	switch {
	case named:
		key, err := r.ByAccessKey(ctx, id)
		if err == nil && !matches(secret, key.Secret()) {
			return nil, ErrUnknown
		}
		return key, err
	case matches(token, r.secrets.Token):
		return r.founding(ctx, config.UserKey)
	case matches(token, r.secrets.AdminToken):
		return r.founding(ctx, config.AdminKey)
	case matches(config.HashToken(token), r.secrets.AuthorityTokenHash), matches(config.HashToken(token), r.secrets.OwnAuthorityTokenHash):
		return r.authority, nil
	}
	return nil, ErrUnknown
}

// KnownToken is ByToken that never waits. It returns nil unless the token is good and the root group has lately answered.
func (r *Ring) KnownToken(token string) *Key {
	if !r.trust.holds() {
		return nil
	}
	key, err := r.ByToken(ended, token)
	if err != nil {
		return nil
	}
	return key
}

// ended makes any wait fail at once.
var ended = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// founding returns the first version of a key of cluster.json. Once ended, it never comes back.
func (r *Ring) founding(ctx context.Context, name string) (*Key, error) {
	if key, err := r.clusterKey(ctx, clusterKeys[name].foundingID); key != nil || err != nil {
		return key, err
	}
	return nil, ErrUnknown
}

// clusterKey returns the valid version of a key of cluster.json that has this id, or nil.
// A gateway that has been away may have missed a rotation, so it first gives the root group a moment to say.
func (r *Ring) clusterKey(ctx context.Context, id string) (*Key, error) {
	if key := r.current().byID[id]; key == nil || key.name == "" {
		return nil, nil
	}
	r.trust.tryToRenew(ctx)
	switch key := r.current().byID[id]; {
	case key == nil || r.hasEnded(key):
		return nil, ErrUnknown
	case r.Gateway != "" && !r.trust.holds() && r.root.Roster().Node(r.Gateway) == nil:
		return nil, errNotJoined // No rotation has waited for this gateway.
	default:
		return key, nil
	}
}

// ByAccessKey returns the key with an id, and errors as ByToken does. The caller
// must still check that the request was signed with its secret.
func (r *Ring) ByAccessKey(ctx context.Context, id string) (*Key, error) {
	key, err := r.byID(ctx, id)
	if err == nil && key.bare {
		return nil, ErrUnknown
	}
	return key, err
}

func (r *Ring) byID(ctx context.Context, id string) (*Key, error) {
	if r.secrets.KeySeed == "" || !wellFormed(id) { // From no seed anyone could derive the secrets.
		return nil, ErrUnknown
	}
	if key, err := r.clusterKey(ctx, id); key != nil || err != nil {
		return key, err
	}
	return r.find(ctx, id)
}

func (r *Ring) find(ctx context.Context, id string) (*Key, error) {
	if r.trust.holds() {
		if key := r.current().byID[id]; key != nil {
			return key, r.withTime(ctx, key.expiration)
		}
	}
	// The key may have been made a moment ago, through another gateway.
	if err := r.trust.renew(ctx); err != nil {
		return nil, err
	}
	if key := r.current().byID[id]; key != nil {
		return key, r.withTime(ctx, key.expiration)
	}
	return nil, ErrUnknown
}

func (r *Ring) current() *index {
	if known := r.index.Load(); known.describes(r.root.Roster()) {
		return known
	}
	r.indexing.Lock()
	defer r.indexing.Unlock()
	known, newest := r.index.Load(), r.root.Roster()
	if known.describes(newest) {
		return known
	}
	next := &index{revocations: newest.Revocations, rotations: newest.Rotations, created: len(newest.Keys), byID: map[string]*Key{}}
	for _, name := range config.ClusterKeys {
		for _, id := range versionsOf(newest, name) {
			next.byID[id] = r.versionIn(newest, name, id)
		}
	}
	for _, record := range newest.Keys {
		if next.byID[record.Id] = known.byID[record.Id]; next.byID[record.Id] == nil {
			next.byID[record.Id] = r.keyOf(record)
		}
	}
	r.index.Store(next)
	return next
}
