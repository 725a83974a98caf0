package files

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/meta"
)

// Request is a user's change to a file.
type Request struct {
	Verb catalog.Verb
	// Name and Destination are "bucket/key".
	Name, Destination string
	// IdempotencyKey may be empty.
	IdempotencyKey string
	// OneAttempt makes a refusal use up the key too. It is for a delete whose
	// sender takes a missing file for success, and so must not delete a later one.
	OneAttempt bool
	Conditions *catalog.Conditions
	// KeepDestination makes a rename fail if its destination exists.
	KeepDestination bool
	// DestinationConditions must hold for the file that a rename replaces, or for its absence.
	DestinationConditions *catalog.Conditions
	// Offset is where to overwrite, or to truncate.
	Offset int64
	// Expiry is nil for that of the bucket's rules, and entry.Permanent for none.
	Expiry *entry.Expiry
	Tier   entry.Tier
	// Body is for append, put and overwrite. Its Length is -1 if unknown.
	Body   io.Reader
	Length int64
	// Verify, if set, is called once the body is in, and may still refuse it. It returns
	// the label of a put, a part or a first append. With a label, Tier counts too.
	Verify func() (*entry.Label, error)

	// assembly makes a rename the completion of an upload.
	assembly *catalog.Assembly
	// sender is the key that the request came with, if that is one of the roster's.
	sender *keyring.Key
}

// Change carries a request out, atomically and durably, and describes the
// version that it made.
func (s *Service) Change(ctx context.Context, request *Request) (*catalog.Info, error) {
	if err := s.check(ctx, request); err != nil {
		return nil, err
	}
	return s.change(ctx, request)
}

// change carries out a request that has been checked.
func (s *Service) change(ctx context.Context, request *Request) (_ *catalog.Info, err error) {
	request.sender = keyring.From(ctx)
	w := write{request: request, route: s.newRoute(&catalog.Target{Name: request.Name})}
	defer w.body.release()
	if request.Body != nil {
		if err := s.session.Ensure(ctx, s.shardOf(w.route.target)); err != nil {
			return nil, err
		}
		if err := s.receive(ctx, request, &w.body); err != nil {
			return nil, err
		}
		if request.Verify != nil {
			if w.label, err = request.Verify(); err != nil {
				return nil, err
			}
		}
		if err := request.sender.Check(ctx); err != nil {
			return nil, err // A body can be kept open for longer than a revocation may take.
		}
		w.route = s.newRoute(w.route.target) // An upload's time is not the commit's.
	}
	if w.key = s.hashKey(request); request.OneAttempt {
		w.attempt = 1
	}
	info, err := s.commit(ctx, &w)
	return info, w.explain(err)
}

func (s *Service) check(ctx context.Context, request *Request) error {
	switch {
	case request.Offset < 0:
		return fmt.Errorf("%w: an offset or a size cannot be negative", ErrInvalid)
	case request.Verb == catalog.Verb_VERB_APPEND && request.Length > MaxAppendBytes:
		return errLongAppend
	case request.Verb == catalog.Verb_VERB_LINK || request.Verb == catalog.Verb_VERB_RENAME:
		if err := s.checkName(ctx, request.Destination); err != nil {
			return err
		}
	}
	return s.checkName(ctx, request.Name)
}

// hashKey ties an idempotency key to its sender and to all that a URL says. A request
// without one gets a random key, which makes the gateway's own retries safe.
func (s *Service) hashKey(request *Request) []byte {
	if request.IdempotencyKey == "" {
		return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.rt.Random()), s.rt.Random())
	}
	text := make([]byte, 0, 256)
	text = binary.AppendVarint(append(text, byte(request.Verb), byte(request.Tier)), request.Offset)
	for _, field := range [...]string{request.Name, request.Destination, request.IdempotencyKey} {
		text = append(binary.AppendUvarint(text, uint64(len(field))), field...)
	}
	sum := sha256.Sum256(append(text, request.sender.Namespace()...))
	return sum[:catalog.KeyBytes]
}

// write is a request on its way to being committed.
type write struct {
	request *Request
	key     []byte
	body    body
	label   *entry.Label
	route   route
	// reply is to the last attempt that was made along with other writes.
	reply commitReply
	// uncertain is set once a command that could make the change got no answer.
	uncertain bool
	// attempt numbers the attempts of a write that others must not overtake.
	attempt uint64
}

func (w *write) command(writer uint64) *catalog.Command {
	r := w.request
	return &catalog.Command{Kind: &catalog.Command_Change{Change: &catalog.Change{
		Verb: r.Verb, Target: w.route.target, Key: w.key, Fingerprint: w.body.fingerprint, Conditions: r.Conditions,
		Offset: r.Offset, Writer: writer, Chunks: w.body.chunks(), Expiry: r.Expiry, Tier: r.Tier, Destination: r.Destination,
		Attempt: w.attempt, Confined: r.sender.Scoped(), Label: w.label,
	}}}
}

// take returns the result of a command that could have made the change.
func (w *write) take(reply commitReply) (*catalog.Result, error) {
	w.uncertain = w.uncertain || reply.Uncertain
	return reply.One()
}

// explain keeps an error from promising that nothing changed, unless that is known.
func (w *write) explain(err error) error {
	switch {
	case err != nil && w.uncertain:
		return fmt.Errorf("%w: %s", ErrUncertain, err.Error())
	case errors.Is(err, meta.ErrOverloaded):
		return ErrOverloaded
	}
	return err
}

func (s *Service) attempt(ctx context.Context, w *write) (*catalog.Result, error) {
	if len(w.body.small) > 0 && w.body.written == nil {
		s.stageAndCommit(w)
		return w.take(w.reply)
	}
	return w.take(s.meta.Commit(ctx, s.shardOf(w.route.target), w.command(s.session.Holder())))
}

func (s *Service) commit(ctx context.Context, w *write) (*catalog.Info, error) {
	for {
		result, err := s.attempt(ctx, w)
		if err == nil && result.Transaction != nil {
			result, err = s.transact(ctx, w, result.Transaction)
		}
		if err == nil && result.Outcome == catalog.Outcome_OUTCOME_CHECK_FORMERS {
			var replayed []*catalog.Result
			if replayed, err = s.checkFormers(ctx, &w.route, result.Binding, w); err == nil && replayed[0] == nil {
				continue
			}
			result = replayed[0]
		}
		if err != nil {
			return nil, err
		}
		if result.Outcome == catalog.Outcome_OUTCOME_DONE {
			return result.Info, nil
		}
		if err := s.detour(ctx, &w.route, result); err != nil {
			return nil, err
		}
		if result.Outcome == catalog.Outcome_OUTCOME_FENCED {
			if w.body.small == nil {
				return nil, errors.New("the gateway lost its lease during the upload")
			}
			w.body.releaseChunks()
		}
	}
}

// checkFormers asks the shards that a name has lately led to whether one of them has
// made these changes already. They can no longer make them, so a no is final. It
// returns each write's first answer or nil, and routes the latter back to the name.
func (s *Service) checkFormers(ctx context.Context, r *route, binding *catalog.Binding, writes ...*write) ([]*catalog.Result, error) {
	replayed, commands := make([]*catalog.Result, len(writes)), make([]*catalog.Command, len(writes))
	if s.rt.Elapsed() > r.deadline {
		return replayed, fmt.Errorf("%w: the name keeps being given to other files", meta.ErrUnavailable)
	}
	for i, w := range writes {
		commands[i] = &catalog.Command{Kind: &catalog.Command_Replay{Replay: &catalog.Replay{Key: w.key, Fingerprint: w.body.fingerprint}}}
	}
	for _, former := range binding.Formers {
		results, err := s.meta.DoAll(ctx, former.Shard, commands)
		if err != nil {
			return replayed, err
		}
		for i, result := range results {
			if replayed[i] == nil && result.Outcome != catalog.Outcome_OUTCOME_NOT_FOUND {
				replayed[i] = result
			}
		}
		if !slices.Contains(replayed, nil) {
			break
		}
	}
	r.target = &catalog.Target{Name: r.target.Name, CheckedRevision: binding.Revision, Roster: r.target.Roster}
	return replayed, nil
}
