package files

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// Request is a user's change to a file.
type Request struct {
	Verb catalog.Verb
	// VerbOfURL, if set, is another verb with the same URL. The two then share their idempotency keys.
	VerbOfURL catalog.Verb
	// Name and Destination are "bucket/key".
	Name, Destination string
	// IdempotencyKey may be empty.
	IdempotencyKey string
	// FirstName, if set, is the name under which the idempotency key was first used. A receipt stays in its file's shard, so any name of the file finds it.
	FirstName string
	// MayBeMissing makes the deletion of a free name a success, which describes no version.
	// Like any other it uses up the key, so that a repeat cannot delete a later file.
	MayBeMissing bool
	// SparesUnread has a deletion fail with ErrUnread after its key's NoteEarlierRead.
	SparesUnread bool
	Conditions   *catalog.Conditions
	// DestinationConditions must hold for the file that has a link's or a rename's new name, or for its absence.
	DestinationConditions *catalog.Conditions
	// Stated, if set, are the conditions as the client has put them, for a door that makes others of them. A 412 binds the attempts that state the same.
	Stated string
	// Offset is where to overwrite, or to truncate.
	Offset int64
	// Expiry is nil for that of the bucket's rules, and entry.Permanent for none.
	Expiry *entry.Expiry
	Tier   entry.Tier
	// Body is for append, put and overwrite. Its Length is -1 if unknown.
	Body   io.Reader
	Length int64
	// Arrived may be set if all of the Body is at hand, so that reading it waits for nobody.
	Arrived bool
	// Verify, if set, is called once the body is in, and may still refuse it. It returns
	// the attributes of a put, a part or a first append. If there are any, Tier counts too.
	Verify func() (*entry.Attributes, error)
	// Attributes are those of a request without a body.
	Attributes *entry.Attributes
	// Prepare, if set, finds them instead. It may take as long as a body.
	Prepare func() (*entry.Attributes, error)
	// Fields are for a put, or an append that creates a file, if it comes without attributes.
	Fields []*entry.Field
	// KeepMD5 has a put without attributes store that of its Body.
	KeepMD5 bool
	// Decoded says that the Body comes from Decode, and so cannot go into an encoded file.
	Decoded bool
	// Encoding, if set, has a Decoded Body go through Decode here, because that too waits for bytes.
	Encoding string
	// Past is set on a put that restores a file, and, though empty, on the other steps of an import.
	Past *entry.Past
	// Times are those of all the bytes of a file that is restored.
	Times timeindex.Index
	// Item tells it from the other changes of a request that has many.
	Item int

	// ingest is set for an append of log records.
	ingest *Ingest
	// pointer leads to a file in the trash, which no name does.
	pointer *catalog.Pointer
	// assembly makes a rename the completion of an upload.
	assembly *catalog.Assembly
	// sender is the key that the request came with, or nil for the cluster's own.
	sender *keyring.Key
	// yielded is set once a put has been stored under a later change's expiry or tier.
	yielded bool
}

// Change carries a request out, atomically and durably, and describes the
// version that it made.
func (s *Service) Change(ctx context.Context, request *Request) (*catalog.Info, error) {
	if err := s.check(ctx, request); errors.Is(err, ErrNoSuchBucket) {
		return nil, s.committer.refuse(ctx, request, err)
	} else if err != nil {
		return nil, err
	}
	return s.changeAsAllowed(ctx, request)
}

// Serve is Change for a request whose answer goes to a client. One that has closed only its own half counts as having left,
// and still reads that answer. So a put that was stored with other settings than it asked for is not acknowledged.
func (s *Service) Serve(ctx context.Context, request *Request) (*catalog.Info, error) {
	info, err := s.Change(ctx, request)
	if err == nil && request.yielded {
		return nil, fmt.Errorf("%w: its client seemed to have left, and a later request has set the file's expiry or tier", ErrUncertain)
	}
	return info, err
}

// change carries out a request that has been checked.
func (s *Service) change(ctx context.Context, request *Request) (_ *catalog.Info, err error) {
	request.sender = keyring.From(ctx)
	if err := s.shed(ctx, request); err != nil {
		return nil, err
	}
	w := spareWrites.Get().(*write)
	s.open(ctx, w, request, &catalog.Target{Name: request.Name})
	defer func() {
		w.close(ctx, err)
		w.recycle()
	}()
	var receipt *catalog.Receipt
	if request.Body != nil || request.Prepare != nil {
		if err := s.session.Ensure(ctx, s.shardOf(w.route.target)); err != nil {
			return nil, err
		}
		if receipt, err = s.receiveInTime(ctx, w); err != nil {
			return nil, err
		}
		if err := w.verify(); err != nil {
			return nil, err
		}
		w.route = s.newRoute(w.route.target) // A long body's time is not the commit's.
	}
	w.identify()
	if replayed := receipt.Answer(w.fingerprint); replayed.GetOutcome() != catalog.Outcome_OUTCOME_DONE {
		return nil, refusal(replayed)
	} else if replayed != nil {
		return replayed.Info, nil
	}
	info, err := s.committer.commit(ctx, w)
	request.yielded = w.term.Yields()
	return info, err
}

// shed refuses a small write during an overload, before anything has been spent on it.
func (s *Service) shed(ctx context.Context, request *Request) error {
	if s.Sheds(request.sender, request.Length) {
		sender.NoteRefused(ctx)
		return ErrOverloaded
	}
	return nil
}

// open makes a write of a request, and begins its term. It must be closed.
func (s *Service) open(ctx context.Context, w *write, request *Request, target *catalog.Target) {
	*w = write{router: s.router, request: request, attributes: request.Attributes, route: s.newRoute(target)}
	w.route.target.Pointer, w.route.lost = request.pointer, request.pointer
	w.key, w.terms, w.term = s.hashKey(request), s.termsOf(request), s.meta.NewTerm(ctx, request.IdempotencyKey)
}

func (w *write) close(ctx context.Context, outcome error) {
	if w.body.release(); outcome != nil && !w.uncertain {
		sender.NoteRefused(ctx)
	}
}

// verify follows the body's last byte.
func (w *write) verify() (err error) {
	if w.request.Verify != nil {
		w.attributes, err = w.request.Verify()
	}
	return err
}

// receiveInTime takes in a write's body or prepares it, and returns the receipt of an earlier attempt if it has met one.
func (s *Service) receiveInTime(ctx context.Context, w *write) (receipt *catalog.Receipt, err error) {
	defer w.term.BodyEnded()
	if !w.request.Arrived {
		renewing := s.beginRenewal(w)
		defer func() { w.term, receipt = renewing.end() }()
	}
	if w.request.Prepare != nil {
		w.attributes, err = w.request.Prepare()
		return nil, err
	}
	if r := w.request; r.Encoding != "" {
		decoded, err := s.Decode(ctx, r.Encoding, r.Body)
		if err != nil {
			return nil, err
		}
		defer decoded.Close()
		r.Body = decoded
	}
	if r := w.request; r.KeepMD5 {
		sum := md5.New()
		r.Body = io.TeeReader(r.Body, sum)
		defer func() { w.md5 = sum.Sum(nil) }()
	}
	if r := w.request; r.Body != nil && r.Past != nil && r.Times.FinalHole() > 0 {
		r.Body = io.TeeReader(r.Body, &w.finalZeros)
	}
	return nil, s.receiver.receive(ctx, w.request, &w.body)
}

func (s *Service) check(ctx context.Context, request *Request) error {
	if err := checkForm(keyring.From(ctx), request); err != nil {
		return err
	}
	if request.Verb == catalog.Verb_VERB_LINK || request.Verb == catalog.Verb_VERB_RENAME {
		if err := s.checkName(ctx, request.Destination); err != nil {
			return err
		}
	}
	return s.checkName(ctx, request.Name)
}

// checkForm checks all but a request's names.
func checkForm(sender *keyring.Key, request *Request) error {
	switch {
	case request.Offset < 0:
		return fmt.Errorf("%w: an offset or a size cannot be negative", ErrInvalid)
	case request.Verb == catalog.Verb_VERB_APPEND && request.Length > MaxAppendBytes:
		return errLongAppend
	}
	return cmp.Or(checkConditionBytes(request), checkTags(sender, request.Conditions))
}

// maxConditionBytes has room for over 200 ETags. Conditions go into the log of every replica of a shard.
const maxConditionBytes = 8 << 10

func checkConditionBytes(request *Request) error {
	if request.Conditions.Asked().SizeVT()+request.DestinationConditions.Asked().SizeVT() > maxConditionBytes {
		return fmt.Errorf("%w: the conditions of a write have at most %d bytes", ErrInvalid, maxConditionBytes)
	}
	return nil
}

// checkTags keeps a key that may not read from testing guesses of a file's content
// against its MD5. It looks only at the request, so a refusal tells nothing either.
func checkTags(sender *keyring.Key, conditions *catalog.Conditions) error {
	for _, tag := range slices.Concat(conditions.GetMatch(), conditions.GetNoneMatch()) {
		if tag != "*" && !entry.IsPlainETag(tag) && !sender.MayRead() {
			return errGuessedTag
		}
	}
	return nil
}
