package keyring

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// A shared URL is stored nowhere. Its ticket is KEY.EXPIRY.LENGTH.SIGNATURE: the id of the key that signed it, a
// Unix time, and how many bytes of a name are the prefix. So one ticket stands before each name under that prefix.
// The ticket of one file has the word "file" for a length, and signs the whole name.

// LongestShare bounds the life of a shared URL.
const LongestShare = 366 * 24 * time.Hour

const (
	signatureBytes = 18
	wholeName      = "file"
)

var (
	errBadTicket     = &endedError{"the shared URL is not valid for this name, or the key that signed it has ended"}
	errExpiredTicket = &endedError{"the shared URL has expired"}
)

// Share returns a ticket that reads the files under "bucket/prefix" for some time, and its expiry.
func (r *Ring) Share(lender *Key, prefix string, life time.Duration) (ticket string, expiry time.Time, _ error) {
	return r.share(lender, prefix, strconv.Itoa(len(prefix)), life)
}

// ShareFile is Share for "bucket/key" alone, and none of the names that begin with it.
func (r *Ring) ShareFile(lender *Key, name string, life time.Duration) (ticket string, expiry time.Time, _ error) {
	if _, key, _ := strings.Cut(name, "/"); key == "" {
		return "", time.Time{}, fmt.Errorf("%w: a file's name is BUCKET/KEY", ErrInvalid)
	}
	return r.share(lender, name, wholeName, life)
}

func (r *Ring) share(lender *Key, prefix, length string, life time.Duration) (ticket string, expiry time.Time, _ error) {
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
	if _, known := r.root.Leap(); !known {
		return "", time.Time{}, errTimeUnknown
	}
	expiry = lender.bound(time.Unix(r.ClusterTime().Add(life+time.Second-1).Unix(), 0))
	return r.sign(lender, prefix, length, expiry.Unix()), expiry, nil
}

// sign uses the seed too, so that a URL tells nothing of the lender's secret.
func (r *Ring) sign(lender *Key, prefix, length string, expiry int64) string {
	claim := fmt.Sprintf("%s.%d.%s.", lender.id, expiry, length)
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
	prefix, length := name, parts[2]
	if length != wholeName {
		bytes, _ := strconv.ParseUint(length, 10, 64)
		prefix = name[:min(bytes, uint64(len(name)))]
		length = strconv.Itoa(len(prefix))
	}
	lender, err := r.byID(ctx, parts[0])
	if errors.Is(err, ErrUnknown) || err == nil && !matches(ticket, r.sign(lender, prefix, length, expiry)) {
		return nil, errBadTicket
	} else if err != nil {
		return nil, err
	}
	// Its readers have a share of their own, so that a crowd of viewers cannot hold up the recorder.
	key := lend("shared by "+string(lender.FlowKey()), prefix, &loan{lender: lender, confirm: lender.Check, ended: func() error {
		return cmp.Or(r.Passed(time.Unix(expiry, 0), errExpiredTicket), lender.Revocation())
	}})
	if length == wholeName {
		key.loan.ending = entry.EndOfName
	}
	return key, r.withTime(ctx, key.Revocation)
}
