package promise

import (
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

// RevocationLimit is how long a revoked key may still be let in, whatever has failed.
const RevocationLimit = 10 * time.Second

// newKeys: a key works from its first instant until it is revoked, through every
// gateway and both doors. It counts the answers in that time to what it may do.
func newKeys(r *record, v *Verdict) {
	r.eachUse(func(key history.Key, use history.Use) {
		if may(key, use) && use.Return < key.Revoking {
			v.count(true)
			v.require(!turnedAway(use), "a good key was turned away", key.ID, key.Right, use)
		}
	})
}

// rights: a key does only what its right allows, and only in its bucket. It
// counts the other attempts of keys that were still good.
func rights(r *record, v *Verdict) {
	r.eachUse(func(key history.Key, use history.Use) {
		if !may(key, use) {
			v.count(use.Return < key.Revoking)
			v.require(turnedAway(use), "a key went beyond its right", key.ID, key.Right, use)
		}
	})
}

// revokedKeys: no gateway lets a key in once the limit has passed. It counts the answers after that.
func revokedKeys(r *record, v *Verdict) {
	r.eachUse(func(key history.Key, use history.Use) {
		if may(key, use) && key.Revoked != 0 && use.Call > key.Revoked+RevocationLimit {
			v.count(true)
			v.require(turnedAway(use), "a revoked key was let in", key.ID, key.Revoked, use)
		}
	})
}

// eachUse visits the uses that got a definite answer.
func (r *record) eachUse(visit func(history.Key, history.Use)) {
	for _, key := range r.Keys {
		for _, use := range key.Uses {
			if use.Status != 0 {
				visit(key, use)
			}
		}
	}
}

func may(key history.Key, use history.Use) bool {
	needs := map[history.Kind]string{history.Get: "read", history.Append: "append"}
	return !use.Abroad && (key.Right == "write" || key.Right == needs[use.Kind])
}

func turnedAway(use history.Use) bool {
	return use.Status == http.StatusUnauthorized || use.Status == http.StatusForbidden
}
