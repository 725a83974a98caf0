// Package backup copies a cluster's files into a store, and reads them from there without the cluster.
// docs/backup.md describes the format, which every later release must read.
//
//	archive.go   opens a backup, and seals and unseals its bytes
//	index.go     the lines of an index, and its two copies; read_index.go reads them
//	history.go   which indexes there are, and how they follow each other; dates.go says when the points were finished
//	state.go     the files that a chain of indexes adds up to, with names.go; spill.go keeps them out of the memory
//	round.go     brings a backup up to date, through resume.go, changes.go, fetch.go, packer.go and chain.go
//	point.go     the files of one point, with blocks.go and gather.go for their bytes
//	verify.go, prune.go, reserve.go
//
// Nobody takes a lock: see prune.go for why that is safe. No object is ever changed, except that two prunes may each write the same base.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/backup/store"
)

// Format rises with any change that an earlier release would misread.
const Format = 1

// The objects of a backup.
const (
	LabelName     = "quarry-backup.json"
	packFolder    = "packs"
	indexFolder   = store.IndexFolder
	prunedFolder  = "pruned"
	summaryFolder = "summaries"
	dateFolder    = "dates"
)

var (
	// ErrDamaged is in the error about any object that is missing, or not as it was written.
	ErrDamaged = errors.New("damaged")
	// ErrNoPoint means that there is no backup, or none of the time that was asked for.
	ErrNoPoint = errors.New("no backup")

	errLaterRelease = errors.New("it was written by a later release of Quarry; use that one")
)

// label says what a backup is. Its files can be read without it.
type label struct {
	Format int    `json:"format"`
	ID     string `json:"id"`
	// KeyCheck tells a wrong key from damage. It is empty if nothing is encrypted.
	KeyCheck string `json:"key_check,omitempty"`
}

// Key encrypts a backup, and decrypts it.
type Key struct {
	identity  age.Identity
	recipient age.Recipient
	check     string
}

// ParseKey reads what age-keygen writes.
func ParseKey(text []byte) (*Key, error) {
	var trimmed []byte
	for line := range bytes.Lines(bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))) {
		trimmed = append(append(trimmed, bytes.TrimSpace(line)...), '\n')
	}
	identities, err := age.ParseIdentities(bytes.NewReader(trimmed))
	if err != nil || len(identities) > 1 { // The library's error may quote the secret.
		return nil, errors.New(`it must have one secret key, as "age-keygen -o FILE" writes it`)
	}
	key := &Key{identity: identities[0]}
	switch identity := key.identity.(type) {
	case *age.X25519Identity:
		key.recipient = identity.Recipient()
	case *age.HybridIdentity:
		key.recipient = identity.Recipient()
	default:
		return nil, errors.New("its kind of key is not supported")
	}
	key.check = checksum(fmt.Append(nil, key.recipient))
	return key, nil
}

func (k *Key) checkOrNone() string {
	if k == nil {
		return ""
	}
	return k.check
}

// Archive is a backup in a store. It is safe for concurrent use.
type Archive struct {
	// ID tells it from other backups of the same cluster. It is empty if the label is lost.
	ID string

	store store.Store
	key   *Key
	// hostTime plus skew is the time. See dates.go.
	hostTime func() time.Time
	skew     atomic.Int64
	// tableBytes is less than the constant only in tests.
	tableBytes int
}

// Open opens a backup that exists. The key is nil unless it is encrypted.
func Open(ctx context.Context, s store.Store, key *Key) (*Archive, error) {
	a := &Archive{store: occupied{s}, key: key, hostTime: time.Now, tableBytes: tableBytes}
	text, err := s.Get(ctx, LabelName, 0, store.Whole)
	if err != nil && !isDamage(err) {
		return nil, err
	}
	var l label
	switch {
	case json.Unmarshal(text, &l) != nil || l.Format < 1 || l.ID == "":
		indexes, err := s.List(ctx, indexFolder)
		if err == nil && len(indexes) == 0 {
			err = fmt.Errorf("%s has %w", s, ErrNoPoint)
		}
		return a, err
	case l.Format > Format:
		return nil, fmt.Errorf("%s has format %d: %w", s, l.Format, errLaterRelease)
	case l.KeyCheck == key.checkOrNone():
		a.ID = l.ID
		return a, nil
	case key == nil:
		return nil, fmt.Errorf("%s is encrypted: give its key with --key-file", s)
	case l.KeyCheck == "":
		return nil, fmt.Errorf("%s is not encrypted: leave the key out, or begin an encrypted backup in another place", s)
	default:
		return nil, fmt.Errorf("%s is encrypted with another key", s)
	}
}

// OpenOrCreate is Open for whoever will write. It also replaces a label that is lost.
func OpenOrCreate(ctx context.Context, s store.Store, key *Key) (*Archive, error) {
	s = withReserve(s)
	a, err := Open(ctx, s, key)
	if err != nil && !errors.Is(err, ErrNoPoint) {
		return nil, err
	}
	if err := s.Prepare(ctx, packFolder, indexFolder, prunedFolder, summaryFolder, dateFolder); err != nil || a.ID != "" {
		return a, err
	}
	if err == nil { // The key must fit what is there.
		if point, err := a.Point(ctx, time.Time{}); err == nil {
			point.Close()
		} else if !errors.Is(err, ErrNoPoint) {
			return nil, err
		}
	}
	text, err := json.Marshal(label{Format: Format, ID: randomHex(), KeyCheck: key.checkOrNone()})
	if err == nil {
		err = s.Put(ctx, LabelName, append(text, '\n'))
	}
	if err != nil {
		return nil, err
	}
	return Open(ctx, s, key)
}

func (a *Archive) String() string { return a.store.String() }

// isDamage tells an object that cannot be read from a store that cannot be reached.
func isDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

func damaged(object string, cause any) error {
	if err, ok := cause.(error); ok && errors.Is(err, fs.ErrNotExist) {
		cause = "it is missing"
	}
	return fmt.Errorf("%s is %w: %v", object, ErrDamaged, cause)
}

func missingIndex(i id) error { return damaged(indexFolder+"/"+string(i), "both copies are missing") }

func (a *Archive) errNoPoints() error {
	return fmt.Errorf("%s has %w that was finished", a, ErrNoPoint)
}

func randomHex() string {
	var random [6]byte
	_, _ = rand.Read(random[:]) // It cannot fail.
	return hex.EncodeToString(random[:])
}

func checksum(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:])
}

// Neither can fail with these options.
var (
	compressor, _   = newCompressor(nil, 0)
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
)

func newCompressor(to io.Writer, concurrency int) (*zstd.Encoder, error) {
	return zstd.NewWriter(to, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(blockBytes), zstd.WithEncoderConcurrency(concurrency))
}

// sealStream is seal for bytes that need not fit into memory.
func (a *Archive) sealStream(to io.Writer, write func(plain io.Writer) error) (err error) {
	if a.key != nil {
		var encrypting io.WriteCloser
		if encrypting, err = age.Encrypt(to, a.key.recipient); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, encrypting.Close()) }()
		to = encrypting
	}
	compressing, err := newCompressor(to, 1)
	if err != nil {
		return err
	}
	return cmp.Or(write(compressing), compressing.Close())
}

// seal appends what `zstd | age` would make of some bytes.
func (a *Archive) seal(to, plain []byte) ([]byte, error) {
	if a.key == nil {
		return compressor.EncodeAll(plain, to), nil
	}
	sealed := bytes.NewBuffer(to)
	encrypting, err := age.Encrypt(sealed, a.key.recipient)
	if err != nil {
		return nil, err
	}
	if _, err = encrypting.Write(compressor.EncodeAll(plain, make([]byte, 0, compressor.MaxEncodedSize(len(plain))))); err == nil {
		err = encrypting.Close()
	}
	return sealed.Bytes(), err
}

// decrypt leaves the bytes compressed.
func (a *Archive) decrypt(sealed []byte) ([]byte, error) {
	if a.key == nil {
		return sealed, nil
	}
	decrypting, err := age.Decrypt(bytes.NewReader(sealed), a.key.identity)
	if err != nil {
		return nil, err
	}
	compressed := bytes.NewBuffer(make([]byte, 0, len(sealed)+bytes.MinRead))
	_, err = io.Copy(compressed, decrypting)
	return compressed.Bytes(), err
}
