package meta

import (
	"crypto/hmac"
	"crypto/sha256"

	"fernhill.example/quarry/internal/base/timeline"
)

// Seal makes a point pass for one that a meta node has told a store.
func Seal(p *timeline.Point, key string) { p.Seal = sealOf(hmac.New(sha256.New, []byte(key)), p) }
