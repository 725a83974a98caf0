package bench

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"fernhill.example/quarry/internal/bench/wire"
)

const overwritesFigure, failedOverwritesFigure = "overwrite_requests", "overwrite_failures"

// overwrite is the operation that replaces a file's last record. Half of the files are chosen as for
// an append, so that it races with their repacks, and half among all, so that it meets repacked bytes.
func (a *archive) overwrite(ctx context.Context) (time.Time, error) {
	log := [...]func() *producer{a.skewed, a.uniform}[rand.IntN(2)]().borrow()
	if log == nil {
		return time.Time{}, nil
	}
	overwrite := log.IssueOverwrite()
	if overwrite == nil {
		log.users.Add(-1)
		return time.Time{}, nil
	}
	log.lastWrite.Store(time.Now().UnixNano())
	defer log.endWrite()
	_, answered, err := a.session.deliver(ctx, &wire.Request{
		Method: http.MethodPatch, Path: log.path, Query: "?offset=" + strconv.FormatInt(overwrite.Offset, 10), Body: overwrite.Data,
	})
	if !answered.IsZero() {
		overwrite.Acknowledge()
	}
	return answered, err
}
