package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

var (
	errOnlyCreates  = fmt.Errorf("%w: the key may only store a new file, with no expiry, and no condition but that its name is free", keyring.ErrForbidden)
	errReplaces     = fmt.Errorf("%w: the file exists, and the key may only create new ones", keyring.ErrForbidden)
	errOthersUpload = fmt.Errorf("%w: the key may only go on with the uploads that it has begun", keyring.ErrForbidden)
)

// changeAsAllowed makes the write of a key that may only create depend on its name being free. The shard judges that in the write's own commit.
func (s *Service) changeAsAllowed(ctx context.Context, request *Request) (*catalog.Info, error) {
	if !keyring.From(ctx).OnlyCreates() {
		return s.change(ctx, request)
	}
	conditions := &request.Conditions
	switch {
	case request.assembly != nil:
		conditions = &request.DestinationConditions
	case entry.IsUpload(request.Name):
		return s.change(ctx, request)
	case request.Verb != catalog.Verb_VERB_PUT || request.Expiry != nil: // An expiry would delete the file, with all that others append.
		return nil, errOnlyCreates
	}
	asked, free := *conditions, &catalog.Conditions{NoneMatch: []string{"*"}}
	if asked.Any() && !asked.EqualVT(free) {
		return nil, errOnlyCreates
	}
	*conditions = free
	info, err := s.change(ctx, request)
	if errors.Is(err, ErrConditionFailed) && !slices.Contains(asked.GetNoneMatch(), "*") {
		return nil, errReplaces
	}
	return info, err
}

// ownUploadID ends an id with the mark of a key that may only create. Such a key could otherwise spoil or abort the uploads of others.
func ownUploadID(ctx context.Context, id string) string {
	const markBytes = 10
	if sender := keyring.From(ctx); sender.OnlyCreates() {
		start := id[:len(id)-markBytes]
		return start + sender.Mark("upload " + start)[:markBytes]
	}
	return id
}
