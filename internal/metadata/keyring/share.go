package keyring

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A shared URL is stored nowhere. Its ticket is KEY.EXPIRY.LENGTH.SIGNATURE: the id of the key that signed it, a
// Unix time, and how many bytes of a name are the prefix. So one ticket stands before each name under that prefix.

// LongestShare bounds the life of a shared URL.
const LongestShare = 366 * 24 * time.Hour

const signatureBytes = 18

var (
	errBadTicket     = &endedError{"the shared URL is not valid for this name, or the key that signed it has ended"}
	errExpiredTicket = &endedError{"the shared URL has expired"}
)

// Share returns a ticket that reads the files under "bucket/prefix" for some time, and its expiry.
func (r *Ring) Share(lender *Key, prefix string, life time.Duration) (ticket string, expiry time.Time, _ error) {
	switch {
	case life <= 0 || life > LongestShare:
		return "", time.Time{}, fmt.Errorf("%w: a shared URL lasts from a second to a year", ErrInvalid)
	case !strings.Contains(prefix, "/"):
		return "", time.Time{}, fmt.Errorf("%w: share BUCKET/PREFIX, or BUCKET/ for all of a bucket", ErrInvalid)
	case lender.ring == nil:
		return "", time.Time{}, fmt.Errorf("%w: only a key that can be revoked or rotated signs a URL", ErrForbidden)
	}
	if err := lender.AllowFile(Read, prefix); err != nil {
		return "", time.Time{}, err
	}
	expiry = lender.bound(time.Unix(r.ClusterTime().Add(life+time.Second-1).Unix(), 0))
	return r.sign(lender, prefix, expiry.Unix()), expiry, nil
}

// sign uses the seed too, so that a URL tells nothing of the lender's secret.
func (r *Ring) sign(lender *Key, prefix string, expiry int64) string {
	claim := fmt.Sprintf("%s.%d.%d.", lender.id, expiry, len(prefix))
	mac := hmac.New(sha256.New, []byte(r.secrets.KeySeed))
	_, _ = fmt.Fprintf(mac, "quarry share %q %s%s", lender.Secret(), claim, prefix) // A hash takes all.
	return claim + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:signatureBytes])
}

// ByTicket returns the key that a ticket stands for before a name, and errors as ByToken does.
func (r *Ring) ByTicket(ctx context.Context, ticket, name string) (*Key, error) {
	parts := strings.SplitN(ticket, ".", 4)
	if len(parts) < 4 {
		return nil, errBadTicket
	}
	expiry, _ := strconv.ParseInt(parts[1], 10, 64) // What is no number gives another ticket below.
	length, _ := strconv.ParseUint(parts[2], 10, 64)
	prefix := name[:min(length, uint64(len(name)))]
	lender, err := r.byID(ctx, parts[0])
	if errors.Is(err, ErrUnknown) || err == nil && !matches(ticket, r.sign(lender, prefix, expiry)) {
		return nil, errBadTicket
	} else if err != nil {
		return nil, err
	}
	// Its readers have a share of their own, so that a crowd of viewers cannot hold up the recorder.
	key := lend("shared by "+string(lender.FlowKey()), prefix, &loan{lender: lender, confirm: lender.Check, ended: func() error {
		if !r.Now().Before(time.Unix(expiry, 0)) {
			return errExpiredTicket
		}
		return lender.Revocation()
	}})
	return key, key.Revocation()
}
