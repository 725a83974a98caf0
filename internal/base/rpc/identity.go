package rpc

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/protocol"
)

// This file is all that a transport has to know about trust. It proves who is at the
// other end of a connection, tells handlers who calls them, and carries refusals back.
// What each caller may do is decided in package policy.

// Identity is who a node is, as the cluster's authority has certified it.
type Identity struct {
	ID         uint64
	Name, Role string
	// Serial and RevivedAt tell apart certificates of one name; see config.Member.
	Serial    uint64
	RevivedAt int64
}

const identityScheme = "quarry"

// URI is how a certificate states the identity.
func (i Identity) URI() *url.URL {
	return &url.URL{Scheme: identityScheme, Opaque: fmt.Sprintf("%s/%s/%d/%d/%d", i.Role, i.Name, i.ID, i.Serial, i.RevivedAt)}
}

// IdentityIn reads the identity in a certificate that has been verified.
func IdentityIn(certificate *x509.Certificate) (Identity, error) {
	for _, uri := range certificate.URIs {
		if parts := strings.Split(uri.Opaque, "/"); uri.Scheme == identityScheme && len(parts) == 5 {
			id, idErr := strconv.ParseUint(parts[2], 10, 64)
			serial, serialErr := strconv.ParseUint(parts[3], 10, 64)
			revivedAt, revivedErr := strconv.ParseInt(parts[4], 10, 64)
			return Identity{ID: id, Name: parts[1], Role: parts[0], Serial: serial, RevivedAt: revivedAt}, errors.Join(idErr, serialErr, revivedErr)
		}
	}
	return Identity{}, fmt.Errorf("the certificate of %q does not say which node it is", certificate.Subject.CommonName)
}

// Caller is who made a call.
type Caller struct {
	Identity
	// Speaks is what it says it does.
	Speaks protocol.Range
}

type callerKey struct{}

// WithCaller is how a transport tells handlers who calls them.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, &caller)
}

// CallerOf returns who called a handler. Without a caller it is the zero value, which has no rights.
func CallerOf(ctx context.Context) Caller {
	if caller, ok := ctx.Value(callerKey{}).(*Caller); ok {
		return *caller
	}
	return Caller{}
}

// Target is the node that a call is meant for, and where to find it. A Network takes
// it as a string, such as "store/store-4/0@10.0.0.7:7405".
type Target struct {
	Role, Name string
	// RevivedAt is that of the oldest certificate that the node may show.
	RevivedAt int64
	Address   string
}

func (t Target) String() string {
	return t.Role + "/" + t.Name + "/" + strconv.FormatInt(t.RevivedAt, 10) + "@" + t.Address
}

// ParseTarget reads what Target.String wrote.
func ParseTarget(target string) (Target, error) {
	node, address, found := strings.Cut(target, "@")
	role, rest, _ := strings.Cut(node, "/")
	name, revival, _ := strings.Cut(rest, "/")
	if revivedAt, err := strconv.ParseInt(revival, 10, 64); found && err == nil {
		return Target{Role: role, Name: name, RevivedAt: revivedAt, Address: address}, nil
	}
	return Target{}, fmt.Errorf("%q does not say which node is meant, as roster.Node.Target does", target)
}

// Check says why the node that answers at the address is not the one that was meant.
// A transport sends it nothing before this has passed.
func (t Target) Check(found Identity) error {
	switch {
	case found.Name != t.Name || found.Role != t.Role:
		return fmt.Errorf("%s answers at %s, where %s was expected", found.Name, t.Address, t.Name)
	case found.RevivedAt < t.RevivedAt:
		return fmt.Errorf("%s answers at %s with a certificate that has been replaced", found.Name, t.Address)
	}
	return nil
}

// Reason is why a call was refused.
type Reason byte

// The reasons. Their numbers must be the same in every version of the protocol.
const (
	// Incompatible means that the caller does not speak the cluster's version of the protocol.
	Incompatible Reason = 1
	// Forbidden means that the caller has no right to make this call.
	Forbidden Reason = 2
	// Removed means that the caller is no longer a member, or has been revived with another certificate.
	Removed Reason = 3
	// Duplicate means that the caller's name or id was given to another node first.
	Duplicate Reason = 4
)

// Refusal is an error that a transport hands from the server to the caller as it is.
// The call has had no effect, so it counts as ErrNotSent.
type Refusal struct {
	Reason  Reason
	Message string
}

func (r *Refusal) Error() string { return r.Message }

func (r *Refusal) Unwrap() error { return ErrNotSent }

// ReasonOf returns why a call was refused, or zero if it was not.
func ReasonOf(err error) Reason {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Reason
	}
	return 0
}
