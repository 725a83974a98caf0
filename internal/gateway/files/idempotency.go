package files

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// A write's receipt is found by a key, which covers its URL, and has a fingerprint, which
// covers its body and headers. A request with the same key is a repeat if it has the same
// fingerprint, and is refused otherwise.

// identify sets the fingerprints of a write, once its body is in. They cover what a
// request asks for, not how that was spelt or encoded.
func (w *write) identify() {
	r := w.request
	w.fingerprint = w.body.hash
	if r.IdempotencyKey == "" || r.assembly != nil { // An upload is completed once, whoever asks and how.
		return
	}
	effect, expiry := &catalog.Change{Verb: r.Verb, Tier: r.Tier, Attributes: w.attributes, Past: r.Past}, r.Expiry
	// An append's expiry and fields would mean nothing the second time, as its file exists by
	// then. The fields never count, because HTTP libraries add a type unbidden.
	if r.Verb != catalog.Verb_VERB_APPEND {
		effect.Expiry, effect.Fields, expiry = expiry, r.Fields, nil
	}
	// Every append comes here, so the effect is encoded without leaving the stack.
	size := effect.SizeVT()
	encoded := slices.Grow(make([]byte, 0, 64), size)[:size]
	_, _ = effect.MarshalToSizedBufferVT(encoded) // It has no way to fail.
	bare := hashEncoded(w.body.hash, encoded, 0)
	conditioned := hashWith(bare, r.Conditions.Asked(), r.DestinationConditions)
	w.fingerprint = hashWith(conditioned, expiry)
	// A repeat that only leaves some of these out asks for nothing that has not been done.
	for _, other := range [...]uint64{bare, conditioned, hashWith(bare, expiry)} {
		if other != w.fingerprint && !slices.Contains(w.otherFingerprints, other) {
			w.otherFingerprints = append(w.otherFingerprints, other)
		}
	}
}

// hashKey ties an idempotency key to its sender and to all that a URL says. A request
// without one gets a random key, which makes the gateway's own retries safe.
func (ro *router) hashKey(request *Request) (key [catalog.KeyBytes]byte) {
	if request.IdempotencyKey == "" {
		binary.LittleEndian.PutUint64(key[:], ro.rt.Random())
		binary.LittleEndian.PutUint64(key[8:], ro.rt.Random())
		return key
	}
	verb, tier := cmp.Or(request.VerbOfURL, request.Verb), entry.Tier_TIER_HOT
	switch verb {
	case catalog.Verb_VERB_SET_TIER:
		tier = request.Tier // For the other verbs it comes from a header.
	case catalog.Verb_VERB_SET_ATTRIBUTES:
		if request.Fields == nil {
			verb = catalog.Verb_VERB_PUT // An S3 copy is either, depending on what it finds.
		}
	}
	text := binary.AppendVarint(append(make([]byte, 0, 256), byte(verb), byte(tier)), request.Offset)
	for _, field := range [...]string{cmp.Or(request.FirstName, request.Name), request.Destination, request.IdempotencyKey} {
		text = append(binary.AppendUvarint(text, uint64(len(field))), field...)
	}
	if request.assembly == nil { // An upload is completed once, whoever asks.
		text = append(text, request.sender.Namespace()...)
	}
	sum := sha256.Sum256(text)
	return [catalog.KeyBytes]byte(sum[:])
}

// hashWith returns a hash that also covers some messages. An empty one equals a missing one.
func hashWith(hash uint64, messages ...rpc.Message) uint64 {
	for i, message := range messages {
		hash = hashEncoded(hash, rpc.Marshal(message), i)
	}
	return hash
}

func hashEncoded(hash uint64, message []byte, place int) uint64 {
	if len(message) == 0 {
		return hash
	}
	return xxhash.Sum64(append(binary.LittleEndian.AppendUint64(message, hash), byte(place)))
}

// FirstChoice returns the choice that the first attempt at a request about a name came with.
// It is for what a gateway decides itself, and a repeat could otherwise decide differently.
func (s *Service) FirstChoice(ctx context.Context, name, question, idempotencyKey, choice string) (string, error) {
	if idempotencyKey == "" {
		return choice, nil
	}
	return s.firstNote(ctx, entry.ShardOfName(name, s.meta.Shards()), s.choiceKey(ctx, name, question, idempotencyKey), choice)
}

// choiceKey is the key of no write, because no append has a destination.
func (s *Service) choiceKey(ctx context.Context, name, question, idempotencyKey string) []byte {
	key := s.hashKey(&Request{Name: name, Destination: question, IdempotencyKey: idempotencyKey, sender: keyring.From(ctx)})
	return key[:]
}

// doInShard commits commands about receipts in one log entry.
func (s *Service) doInShard(ctx context.Context, shard uint32, commands ...*catalog.Command) ([]*catalog.Result, error) {
	permit, err := s.committer.changes[shard].Acquire(ctx, flowKeyOf(ctx), 1+lengthWeight((&catalog.Batch{Commands: commands}).SizeVT()))
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	results, err := s.meta.DoAll(ctx, shard, commands)
	for _, result := range results {
		if result.Outcome != catalog.Outcome_OUTCOME_DONE {
			return nil, refusal(result)
		}
	}
	return results, err
}

// firstNote returns the note that a shard has under a key, which is this one if it had none.
func (s *Service) firstNote(ctx context.Context, shard uint32, key []byte, note string) (string, error) {
	results, err := s.doInShard(ctx, shard, rememberNote(key, note))
	if err != nil {
		return "", err
	}
	return results[0].Info.GetTag(), nil
}

func rememberNote(key []byte, note string) *catalog.Command {
	return &catalog.Command{Kind: &catalog.Command_Remember{Remember: &catalog.Remember{Key: key, Note: note}}}
}

// digestOfNames stands for the names that a request gives outside its URL. No receipt of a
// write can tell that its key came with other names before, because each lies in the shard of its own name.
func digestOfNames(names ...string) string {
	sum := sha256.New()
	for _, named := range names {
		_, _ = fmt.Fprintf(sum, "%d %s", len(named), named) // A hash takes all.
	}
	return hex.EncodeToString(sum.Sum(nil)[:catalog.KeyBytes])
}
