package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
)

// readJSON leaves the value as it is if there is no body. It refuses all that it would
// not heed: a misspelt "buckets" must not make a key for all of them.
func (x *exchange) readJSON(value any, mostBytes int64) error {
	decoder := json.NewDecoder(io.LimitReader(x.r.Body, mostBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil && !errors.Is(err, io.EOF) {
		return cmp.Or(x.caller.Revocation(), invalid("the body cannot be read: %v", err))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return invalid("the body must be one JSON value")
	}
	return x.caller.Check(x.ctx) // A body can be kept open past a revocation.
}

func (x *exchange) answerJSON(status int, value any) error {
	x.w.Header().Set("Content-Type", "application/json")
	x.w.WriteHeader(status)
	x.answering = true
	return json.NewEncoder(x.w).Encode(value)
}
