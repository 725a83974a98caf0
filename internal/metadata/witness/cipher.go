package witness

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"fernhill.example/quarry/internal/base/timeline"
)

// Cipher hides a tail's entries, which have names and keys, and keeps a store from changing, moving or splicing them.
// It is for one caller at a time.
type Cipher struct {
	gcm cipher.AEAD
	// nonces are derived from the content, since a machine that resumes from a snapshot repeats its counters and random numbers.
	nonces hash.Hash
}

// Place is where an entry stands in a group's log.
type Place struct{ Term, Index, Stamp, PreviousStamp uint64 }

// NewCipher takes a secret that only the group's replicas have.
func NewCipher(secret []byte) *Cipher {
	derive := func(purpose string) []byte {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(purpose))
		return mac.Sum(nil)
	}
	block, _ := aes.NewCipher(derive("quarry tail key")) // Neither can fail with a key of this length.
	gcm, _ := cipher.NewGCM(block)
	return &Cipher{gcm, hmac.New(sha256.New, derive("quarry tail nonce"))}
}

func (p Place) encode() []byte {
	encoded := make([]byte, 0, 32)
	for _, number := range [...]uint64{p.Term, p.Index, p.Stamp, p.PreviousStamp} {
		encoded = binary.LittleEndian.AppendUint64(encoded, number)
	}
	return encoded
}

// Encrypt returns an entry as the stores get it.
func (c *Cipher) Encrypt(at Place, data []byte) *timeline.TailEntry {
	place := at.encode()
	c.nonces.Reset()
	c.nonces.Write(place)
	c.nonces.Write(data)
	nonce := c.nonces.Sum(make([]byte, 0, sha256.Size+len(data)))[:c.gcm.NonceSize()]
	return &timeline.TailEntry{Stamp: at.Stamp, Encrypted: c.gcm.Seal(nonce, nonce, data, place)}
}

// Decrypt returns the data of a stretch's entries after an index, or nil if one of them is not genuine.
func (c *Cipher) Decrypt(s timeline.Stretch, after uint64) (entries [][]byte) {
	for index, size := after+1, c.gcm.NonceSize(); index <= s.LastIndex(); index++ {
		encrypted := s.Entries[index-s.Point.Index-1].GetEncrypted()
		if len(encrypted) < size {
			return nil
		}
		data, err := c.gcm.Open(nil, encrypted[:size], encrypted[size:], Place{s.Point.Term, index, s.StampAt(index), s.StampAt(index - 1)}.encode())
		if err != nil {
			return nil
		}
		entries = append(entries, data)
	}
	return entries
}
