package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/logline"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// Request is one attempt of a shipper to have some records stored.
type Request struct {
	Protocol *Protocol
	Bucket   string
	// Template is empty for the bucket's own. IdempotencyKey and ContentType may be empty too.
	Template, IdempotencyKey, ContentType string
	// Encoding is empty, or one for which Decodes is true.
	Encoding string
	// Arrival is the time of the records that have none.
	Arrival time.Time
	// Length is the Body's, or -1 if that is unknown.
	Body   io.Reader
	Length int64
	// Verify is called once the body is in, and may still refuse it.
	Verify func() error
	// Reserve is asked for the memory that the Report will take, before anything is stored.
	Reserve func(bytes int64) error
	// NameWrites is given the names of the files before they are written.
	NameWrites func(count int, name func(int) string)
}

// Store appends a request's records to their files. Its errors are those of the files package: after a
// files.ErrUncertain, or one that is not listed there, any part of the records may have been stored.
func Store(ctx context.Context, service *files.Service, request *Request) (report *Report, err error) {
	a := &attempt{Request: request, service: service}
	if a.by, err = service.CachedIngest(ctx, request.Bucket); err != nil {
		return nil, err
	}
	err = service.WithRecords(ctx, request.Body, request.Length, func(data []byte, memory *flow.Claim) error {
		if err := request.Verify(); err != nil {
			return err
		}
		defer func() { a.batch.release() }()
		a.data, a.memory, a.bodyBytes = data, memory, memory.Held()
		err := a.run(ctx)
		if errors.Is(err, files.ErrStaleSettings) {
			if a.by, err = service.CurrentIngest(ctx, request.Bucket); err == nil {
				err = a.run(ctx)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return new(a.batch.report), nil
}

// attempt is a request whose body is in.
type attempt struct {
	*Request
	service *files.Service
	by      *files.Ingest
	data    []byte
	batch   *batch
	// Of the memory, bodyBytes are for the data and the rest for the batch.
	memory    *flow.Claim
	bodyBytes int64
	// identity is the same for all attempts at one request. It is empty if those cannot be told from new requests.
	identity string
}

func (a *attempt) run(ctx context.Context) error {
	marks := wholeLinesMark
	if a.service.Allows(protocol.KeptText) {
		marks += keptTextMark
	}
	ours := marks + a.Arrival.UTC().Format(time.RFC3339Nano) + " " + cmp.Or(a.Template, a.by.Settings.GetIngestKey(), DefaultTemplate)
	if err := a.sort(ctx, ours); err != nil {
		return err
	}
	if err := cmp.Or(a.checkReach(keyring.From(ctx)), a.checkPipeline()); err != nil {
		return err
	}
	if bytes := a.batch.report.memoryBytes(); bytes > 0 {
		if err := a.Reserve(bytes); err != nil {
			return err
		}
	}
	a.NameWrites(len(a.batch.files), func(i int) string { return a.Bucket + "/" + a.batch.files[i].key })
	if len(a.batch.files) > 0 && (a.IdempotencyKey != "" || a.batch.isUnique()) {
		return a.followFirstAttempt(ctx, ours)
	}
	return a.store(ctx, a.by)
}

// wholeLinesMark begins a routing. Those that a shard has from before protocol.WholeLines lack it. keptTextMark follows it likewise.
const wholeLinesMark, keptTextMark = "+", "*"

// sort decodes the body into a new batch. A routing is a time of arrival and a template, with a space between.
// Nothing else may decide what the batch holds, or a retry would make other appends than the first attempt.
func (a *attempt) sort(ctx context.Context, routing string) error {
	routing, wholeLines := strings.CutPrefix(routing, wholeLinesMark)
	routing, keptText := strings.CutPrefix(routing, keptTextMark)
	moment, text, _ := strings.Cut(routing, " ")
	arrival, err := time.Parse(time.RFC3339Nano, moment)
	if err != nil {
		return err
	}
	t, err := parseTemplate(text)
	if err != nil {
		return err
	}
	a.batch.release()
	a.memory.Shrink(a.memory.Held() - a.bodyBytes)
	allowed := &allowance{ctx: ctx, claim: a.memory, core: a.service.IngestCore(ctx)}
	if err := allowed.core.Take(ctx); err != nil {
		return err
	}
	defer allowed.core.Leave()
	a.batch = newBatch(t, a.Protocol, arrival, allowed)
	a.batch.beforeWholeLines, a.batch.beforeKeptText = !wholeLines, !keptText
	if !keptText {
		a.batch.Picker = t.picker(a.Protocol, logline.NewFirstEditionPicker)
	}
	return a.Protocol.fill(a.batch, a.data, a.ContentType, a.Encoding)
}

// followFirstAttempt has a shard record the routing before any line commits, and takes over that of an earlier attempt.
// A retry then makes the same appends with the same idempotency keys, through any gateway and in any hour, and their receipts do the rest.
func (a *attempt) followFirstAttempt(ctx context.Context, ours string) error {
	sum := sha256.Sum256(a.data)
	identity := fmt.Appendf(nil, "%q %q %q ", a.Protocol.Name, a.Template, a.IdempotencyKey)
	if a.IdempotencyKey == "" {
		identity = append(identity, sum[:]...)
	}
	a.identity = fmt.Sprintf("%.16x", sha256.Sum256(identity))
	var stored error
	first, err := a.service.FirstRouting(ctx, a.by, a.Bucket, a.identity, binary.LittleEndian.Uint64(sum[:]), ours, func(by *files.Ingest) {
		stored = a.store(ctx, by)
	})
	if err != nil {
		return err
	} else if first == ours {
		return stored
	}
	if err := a.sort(ctx, first); err != nil {
		return err
	}
	a.by.Confirm()
	return a.store(ctx, a.by)
}
