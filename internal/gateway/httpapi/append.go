package httpapi

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/prefetch"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// describeAppend fills in all that a request to append says.
func (x *exchange) describeAppend(request *files.Request) error {
	if err := x.allowAppend(x.caller, x.name); err != nil {
		return err
	}
	x.addBody(request, catalog.Verb_VERB_APPEND)
	if request.Encoding = x.encoding(); request.Encoding != "" {
		request.Length, request.Decoded = -1, true
	}
	if request.FirstName = x.query.Get("first-name"); request.FirstName != "" && len(x.fields["Quarry-If-File-Id"]) == 0 {
		return invalid("first-name needs Quarry-If-File-Id")
	}
	if err := x.describeNewFile(request); err != nil {
		return err
	}
	return x.describeChange(request)
}

func (x *exchange) append() error {
	request := new(files.Request)
	if err := x.describeAppend(request); err != nil {
		return err
	}
	return x.carryOut(request)
}

// begunAppend is all the memory of an append that the server has given to Begin. It takes the
// steps of any request, in their order, and differs only in that it waits for nothing before Retry.
type begunAppend struct {
	exchange
	keyed  keyring.Context
	change files.Begun
	// refusal is set if it has not got as far as the files service.
	refusal error
	ended   bool
}

// Takes leaves browsers out, as their bucket's settings may have to be fetched.
func (*handler) Takes(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.RawQuery == "append" && strings.HasPrefix(r.URL.Path, filesPath) && r.Header["Origin"] == nil
}

func (h *handler) NoteBacklog(requests int, waited time.Duration) {
	h.Files.NoteBacklog(requests, waited)
}

func (h *handler) Begin(w http.ResponseWriter, r *http.Request, ready func()) httpserver.Begun {
	a, reused := httpserver.LastBegun(w).(*begunAppend)
	if !reused {
		a = new(begunAppend)
	}
	a.refusal, a.ended, a.change.Request = nil, false, files.Request{}
	a.exchange = h.newExchange(w, r)
	if token, given := a.token(); given {
		a.caller = h.Keys.KnownToken(token)
	}
	// A forbidden append gets its 403, and so its line in the audit trail, also during an overload.
	if a.caller != nil && h.Files.Sheds(a.caller, r.ContentLength) && a.caller.Allow(keyring.Append, r.URL.Path[len(filesPath):]) == nil {
		a.refusal = files.ErrOverloaded
	} else if a.caller != nil {
		a.keyed, a.ctx = keyring.Context{Context: a.ctx, Key: a.caller}, &a.keyed
		if _, a.refusal = a.accept(); a.refusal == nil {
			a.refusal = a.describeAppend(&a.change.Request)
		}
		if a.refusal == nil {
			h.Files.Begin(a.ctx, &a.change, ready)
			return a
		}
	}
	ready()
	return a
}

func (a *begunAppend) End() bool {
	if a.caller == nil {
		return false
	}
	err := a.refusal
	if err == nil {
		var info *catalog.Info
		if info, err = a.change.End(); errors.Is(err, files.ErrRetry) {
			return false
		}
		err = a.showChange(&a.change.Request, info, err)
	}
	a.conclude("append", err)
	a.ended = true
	return true
}

func (a *begunAppend) ListMemory(to *prefetch.List) {
	to.Add(prefetch.Of(a))
	if a.ended {
		to.Add(a.change.Room())
	}
}

// Retry leaves its memory to the collector, as a command that was given up may outlive its request.
func (a *begunAppend) Retry() {
	if a.caller == nil {
		a.conclude(a.serve())
		return
	}
	info, err := a.change.Retry()
	a.conclude("append", a.showChange(&a.change.Request, info, err))
}
