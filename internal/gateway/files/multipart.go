package files

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A multipart upload lives in a shard, as catalog/parts.go lays out, so any gateway
// can go on with it. Each method takes the name that it is meant for, and its id.

// BeginUpload returns the id of a new upload, which has attributes and a tier. If it
// is abandoned it expires, as the rules say. Repeats under one idempotency key get one upload.
func (s *Service) BeginUpload(ctx context.Context, name, idempotencyKey string, attributes *entry.Attributes, tier entry.Tier) (string, error) {
	if err := s.checkName(ctx, name); err != nil {
		return "", err
	}
	if strings.Contains(name, "\x00") { // In the upload's name that ends the key, so it would be listed out of order.
		return "", fmt.Errorf("%w: a key with a zero byte cannot be uploaded in parts", ErrInvalid)
	}
	id, err := s.FirstChoice(ctx, name, "the id of an upload", idempotencyKey, ownUploadID(ctx, fmt.Sprintf("%016x%016x", uint64(s.meta.ClusterTime().UnixNano()), s.rt.Random())))
	if err != nil {
		return "", err
	}
	_, err = s.change(ctx, &Request{
		Verb: catalog.Verb_VERB_PUT, Name: entry.UploadName(name, id), IdempotencyKey: idempotencyKey, Tier: tier,
		Body: strings.NewReader(""), Verify: func() (*entry.Attributes, error) { return attributes, nil },
	})
	return id, err
}

// UploadBegan returns when an upload began.
func UploadBegan(id string) time.Time {
	nanoseconds, _ := strconv.ParseInt(id[:entry.UploadIDBytes/2], 16, 64) // BeginUpload wrote it.
	return time.Unix(0, nanoseconds)
}

// PutPart stores a request's body as a part, in the place of any that has its number.
func (s *Service) PutPart(ctx context.Context, request Request, id string, number int64) (*catalog.Info, error) {
	if number < 1 || number > catalog.MaxParts {
		return nil, fmt.Errorf("%w: parts are numbered from 1 to %d", ErrInvalid, catalog.MaxParts)
	}
	request.Verb, request.Offset = catalog.Verb_VERB_PUT_PART, number
	return s.changeUpload(ctx, request, id)
}

// AbortUpload ends an upload, and frees its parts.
func (s *Service) AbortUpload(ctx context.Context, request Request, id string) error {
	request.Verb = catalog.Verb_VERB_DELETE
	_, err := s.changeUpload(ctx, request, id)
	return err
}

// DiscardUploads ends uploads whose bucket has been deleted, unless they have ended.
func (s *Service) DiscardUploads(ctx context.Context, bucket string, uploads []Listed) error {
	return s.lister.eachUntilError(len(uploads), func(i int) error {
		name := entry.UploadName(bucket+"/"+uploads[i].Key, uploads[i].Upload)
		_, err := s.change(ctx, &Request{Verb: catalog.Verb_VERB_DELETE, Name: name, MayBeMissing: true})
		return err
	})
}

// UploadsIn returns up to MaxListed uploads of a bucket, which need not exist any more, and whether there are more.
func (s *Service) UploadsIn(ctx context.Context, bucket string) (listed []Listed, more bool, err error) {
	root := entry.UploadMark + bucket + "/"
	return s.lister.list(ctx, Listing{Bucket: bucket, Limit: MaxListed}, root, root)
}

// CompleteUpload puts the chosen parts under the request's name as one new file, in one
// commit, if the request's conditions hold for what has that name. Otherwise the upload stays.
func (s *Service) CompleteUpload(ctx context.Context, request Request, id string, assembly *catalog.Assembly) (*catalog.Info, error) {
	request.Verb, request.Destination = catalog.Verb_VERB_RENAME, request.Name
	request.Conditions, request.DestinationConditions = nil, request.Conditions
	request.assembly = assembly.CloneVT()
	if request.assembly.Times = new(catalog.Times); assembly.Verbatim && assembly.CopyOf != 0 {
		var err error
		if request.assembly.Times, err = s.fetcher.lookUpTimes(ctx, assembly.CopyOf, Whole); err != nil {
			return nil, err
		}
	}
	return s.changeUpload(ctx, request, id)
}

func (s *Service) changeUpload(ctx context.Context, request Request, id string) (info *catalog.Info, err error) {
	if request.Name, err = s.uploadName(ctx, request.Name, id); err == nil {
		info, err = s.changeAsAllowed(ctx, &request)
	}
	return info, aboutUpload(err)
}

// Upload is an unfinished upload, with some of its parts.
type Upload struct {
	Info  *catalog.Info
	Parts []*catalog.Part
}

// FindUpload returns an upload with up to limit of its parts after a number.
func (s *Service) FindUpload(ctx context.Context, name, id string, after int64, limit int) (Upload, error) {
	name, err := s.uploadName(ctx, name, id)
	if err != nil {
		return Upload{}, err
	}
	return s.lister.listParts(ctx, name, after, limit)
}

func (ls *lister) listParts(ctx context.Context, name string, after int64, limit int) (Upload, error) {
	permit, err := ls.listings.Acquire(ctx, flowKeyOf(ctx), listingWeight(limit))
	if err != nil {
		return Upload{}, err
	}
	defer permit.Release()
	parts := &catalog.ListParts{Name: name, After: min(after, catalog.MaxParts), Limit: int32(min(limit, catalog.MaxParts))}
	v, err := ls.finder.find(ctx, &catalog.FileQuery{Target: &catalog.Target{Name: name}}, func(ctx context.Context, shard uint32, _ *catalog.FileQuery) (*catalog.Answer, error) {
		return ls.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Parts{Parts: parts}})
	})
	if err != nil {
		return Upload{}, aboutUpload(err)
	}
	v.close()
	return Upload{v.first.Result.Info, v.first.Parts}, nil
}

// BrowseUploads is Browse for unfinished uploads, which sort by key and then by age.
// If afterID is set, the page begins behind that upload of the key After, and not behind all of them.
func (s *Service) BrowseUploads(ctx context.Context, l Listing, afterID string) (listed []Listed, more bool, err error) {
	if err := s.checkListing(ctx, l); err != nil {
		return nil, false, err
	}
	if strings.Contains(l.Prefix, "\x00") {
		return nil, false, nil
	}
	if key, _, cut := strings.Cut(l.After, "\x00"); cut { // No key lies between the two.
		l.After, afterID = key, ""
	}
	if afterID == "" || l.After == "" {
		afterID = strings.Repeat("z", entry.UploadIDBytes)
	} else if !isUploadID(afterID) {
		return nil, false, fmt.Errorf("%w: %q is not the id of an upload", ErrInvalid, afterID)
	}
	return s.lister.list(ctx, l, entry.UploadMark+l.Bucket+"/", entry.UploadName(l.Bucket+"/"+l.After, afterID))
}

func isUploadID(id string) bool {
	return len(id) == entry.UploadIDBytes && strings.Trim(id, "0123456789abcdef") == ""
}

func (s *Service) uploadName(ctx context.Context, name, id string) (string, error) {
	err := s.checkName(ctx, name)
	if err == nil && !isUploadID(id) {
		err = ErrNoSuchUpload
	} else if err == nil && id != ownUploadID(ctx, id) {
		err = errOthersUpload
	}
	return entry.UploadName(name, id), err
}

func aboutUpload(err error) error {
	if errors.Is(err, ErrNotFound) {
		return ErrNoSuchUpload
	}
	return err
}
