package httpapi

import (
	"net/http"
	"time"

	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

const maxKeyRequestBytes = 16 << 10

// keyScope is what an administrator says about a new key.
type keyScope struct {
	Name    string   `json:"name"`
	Right   string   `json:"right"`
	Buckets []string `json:"buckets"`
	Prefix  string   `json:"prefix,omitempty"`
}

// listedKey has no field for a secret.
type listedKey struct {
	ID string `json:"id"`
	keyScope
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
}

func listKey(record *roster.Key) listedKey {
	scope := keyScope{record.Name, keyring.Right(record.Right).String(), append([]string{}, record.Buckets...), record.Prefix}
	return listedKey{record.Id, scope, time.Unix(record.CreatedAt, 0).UTC(), keyring.ExpiryOf(record)}
}

func (x *exchange) createKey() error {
	var scope struct {
		keyScope
		Expires *time.Time `json:"expires"`
	}
	if err := x.readJSON(&scope, maxKeyRequestBytes); err != nil {
		return err
	}
	right, err := keyring.ParseRight(scope.Right)
	if err != nil {
		return err
	}
	limits := keyring.Scope{Right: right, Buckets: scope.Buckets, Prefix: scope.Prefix}
	if scope.Expires != nil {
		if limits.Expiry = *scope.Expires; limits.Expiry.IsZero() {
			return invalid(`"expires" is what a program prints for no time: give a real one, or leave it out`)
		}
	}
	idempotencyKey, _ := x.header(keyHeader)
	record, key, err := x.Keys.Create(x.ctx, idempotencyKey, scope.Name, limits)
	if err != nil {
		return err
	}
	x.audit.Describe(listKey(record))
	x.Logger.Info("a key was made", "id", record.Id, "name", record.Name, "right", right, "buckets", record.Buckets, "prefix", record.Prefix, "expires_at", record.ExpiresAt)
	x.w.Header().Set("Cache-Control", "no-store")
	return x.answerJSON(http.StatusOK, struct {
		listedKey
		Token  string `json:"token"`
		Secret string `json:"secret"`
	}{listKey(record), key.Token(), key.Secret()})
}

func (x *exchange) listKeys() error {
	records, err := x.Keys.List(x.ctx)
	if err != nil {
		return err
	}
	keys := make([]listedKey, len(records))
	for i, record := range records {
		keys[i] = listKey(record)
	}
	return x.answerReport(map[string][]listedKey{"keys": keys})
}

func (x *exchange) revokeKey() error {
	idempotencyKey, _ := x.header(keyHeader)
	if err := x.Keys.Revoke(x.ctx, idempotencyKey, x.name); err != nil {
		return err
	}
	x.Logger.Info("a key was revoked", "id", x.name)
	x.answerNoContent()
	return nil
}
