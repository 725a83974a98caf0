package keyring

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
)

// Root is the root group, as meta.Client offers it.
type Root interface {
	Roster() *roster.Roster
	RefreshRoster(context.Context) (*roster.Roster, error)
	ChangeRosterOnce(context.Context, *roster.Command) (*roster.Roster, *roster.Receipt, error)
}

// Ring is a gateway's keys.
type Ring struct {
	rt         task.Runtime
	root       Root
	adminToken string
	// These are the keys of cluster.json.
	user, admin, s3 *Key

	trust    *trust
	indexing sync.Mutex
	index    atomic.Pointer[index]
}

// index is the keys of a roster, with their secrets worked out.
type index struct {
	revocations uint64
	byID        map[string]*Key
}

// describes rests on each change of the keys moving one of the two counts for good.
func (i *index) describes(r *roster.Roster) bool {
	return i.revocations == r.Revocations && len(i.byID) == len(r.Keys)
}

// New returns the ring of a gateway that has these two tokens in its identity.
func New(rt task.Runtime, root Root, token, adminToken string) *Ring {
	accessKey, secretKey := DefaultS3(adminToken)
	r := &Ring{
		rt: rt, root: root, adminToken: adminToken, trust: newTrust(rt, root),
		user:  &Key{secret: &token, right: Write},
		admin: &Key{secret: &adminToken, right: Admin, cluster: true},
		s3:    &Key{id: accessKey, secret: &secretKey, right: Admin},
	}
	r.index.Store(&index{})
	return r
}

// ByToken returns the key that a bearer token stands for. An error other than
// ErrUnknown means that the gateway cannot tell just now.
func (r *Ring) ByToken(ctx context.Context, token string) (*Key, error) {
	switch {
	case matches(token, r.user.Secret()):
		return r.user, nil
	case matches(token, r.admin.Secret()):
		return r.admin, nil
	}
	id, secret, _ := strings.Cut(token, tokenSeparator)
	key, err := r.ByAccessKey(ctx, id)
	if err == nil && !matches(secret, key.Secret()) {
		return nil, ErrUnknown
	}
	return key, err
}

// ByAccessKey returns the key with an id, and errors as ByToken does. The caller
// must still check that the request was signed with its secret.
func (r *Ring) ByAccessKey(ctx context.Context, id string) (*Key, error) {
	switch {
	case r.adminToken == "" || !wellFormed(id): // From no token anyone could derive the secrets.
		return nil, ErrUnknown
	case id == r.s3.id:
		return r.s3, nil
	}
	return r.find(ctx, id)
}

func (r *Ring) find(ctx context.Context, id string) (*Key, error) {
	if r.trust.holds() {
		if key := r.current().byID[id]; key != nil {
			return key, nil
		}
	}
	// The key may have been made a moment ago, through another gateway.
	if err := r.trust.renew(ctx); err != nil {
		return nil, err
	}
	if key := r.current().byID[id]; key != nil {
		return key, nil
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
	next := &index{revocations: newest.Revocations, byID: make(map[string]*Key, len(newest.Keys))}
	for _, record := range newest.Keys {
		if next.byID[record.Id] = known.byID[record.Id]; next.byID[record.Id] == nil {
			next.byID[record.Id] = r.keyOf(record)
		}
	}
	r.index.Store(next)
	return next
}
