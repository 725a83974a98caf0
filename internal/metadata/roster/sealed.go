package roster

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
)

// Stores outlive a rollback of the meta nodes' machines, so they must know which keys and nodes have been ended.
// But they may learn no key, nor decide anything. So they keep it sealed, and can only hand back what was once true.

const nonceBytes = 12

// SealAccess encrypts and signs Access. The secret is that of the meta nodes' identities.
func (r *Roster) SealAccess(secret string) []byte {
	plain := rpc.Marshal(r.Access())
	nonce := r.derive(secret, "nonce", plain)[:nonceBytes:nonceBytes]
	return r.sealer(secret).Seal(nonce, nonce, plain, nil)
}

// OpenAccess returns what SealAccess has sealed, or nil if it was forged, or sealed with another salt than this roster's.
func (r *Roster) OpenAccess(secret string, sealed []byte) *Roster {
	if len(sealed) < nonceBytes {
		return nil
	}
	access := &Roster{}
	if plain, err := r.sealer(secret).Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], nil); err != nil || access.UnmarshalVT(plain) != nil {
		return nil
	}
	return access
}

// SealSaltFor returns the salt for a command that ends a node's certificate. A meta node needs one, as it keeps its identity's secret.
func SealSaltFor(ended *Node, random func() uint64) string {
	if ended.Role != string(config.Meta) {
		return ""
	}
	return fmt.Sprintf("%016x%016x", random(), random())
}

func (r *Roster) sealer(secret string) cipher.AEAD {
	block, _ := aes.NewCipher(r.derive(secret, "key", nil)) // Neither can fail with a key of this length.
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

func (r *Roster) derive(secret, purpose string, from []byte) []byte {
	mac := hmac.New(sha256.New, []byte(secret+r.SealSalt))
	mac.Write([]byte("quarry access " + purpose))
	mac.Write(from)
	return mac.Sum(nil)
}
