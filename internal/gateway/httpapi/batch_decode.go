package httpapi

import (
	"bytes"
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const (
	// maxLineBytes has room for the longest name, with every byte percent-encoded.
	maxLineBytes = 4 << 10
	// maxTags keeps a batch's conditions from taking many times its size in memory.
	maxTags = 8

	keyHeader = "Idempotency-Key"
)

// appendHeaders are those that an append in a batch may have, as net/http spells them.
var appendHeaders = slices.Concat(decidingHeaders, []string{"Content-Type", "Cache-Control", "Content-Disposition"})

// decidingHeaders are those that the batch's own request must not have.
var decidingHeaders = []string{
	keyHeader, "If-Match", "If-None-Match", "Quarry-If-Size", "Quarry-If-File-Id", "Quarry-Ttl", "Quarry-Ttl-Anchor", "Quarry-Expires-At", mtimeHeader,
}

// decodeBatch finds the appends in a body, and refuses those that the caller may not
// make. Their data stays where it is.
func decodeBatch(body []byte, caller *keyring.Key) (appends []files.Append, err error) {
	const usualAppendBytes, usualLinesBytes = 1 << 10, 96
	d, expected := batchDecoder{rest: body, caller: caller}, min(len(body)/usualAppendBytes+1, files.MaxBatchAppends)
	d.lines.Grow(expected * usualLinesBytes)
	for appends = slices.Grow(appends, expected+expected/4); len(d.rest) > 0; {
		if len(appends) == files.MaxBatchAppends {
			return nil, fmt.Errorf("%w: a batch has at most %d appends", files.ErrTooLarge, files.MaxBatchAppends)
		}
		start := len(body) - len(d.rest)
		next, err := d.append()
		if err != nil {
			return nil, invalid("append %d of the batch, from byte %d: %v", len(appends)+1, start, err)
		}
		appends = append(appends, next)
	}
	return appends, nil
}

type batchDecoder struct {
	rest   []byte
	caller *keyring.Key
	// lines has those that have been read, so that they share an allocation.
	lines strings.Builder
}

func (d *batchDecoder) append() (a files.Append, err error) {
	line, err := d.line()
	if err != nil {
		return a, err
	}
	name, digits, found := strings.Cut(line, " ")
	if a.Name, err = url.PathUnescape(name); err != nil || !found {
		return a, invalid("it must begin with a percent-encoded BUCKET/KEY, a space and a length, not %.80q", line)
	}
	length, err := httpheader.ParseNumber("its length", digits)
	if err != nil {
		return a, err
	}
	if err := d.headers(&a); err != nil {
		return a, err
	}
	if length > int64(len(d.rest)) {
		return a, invalid("the body ends after %d of its %d bytes", len(d.rest), length)
	}
	a.Data, d.rest = d.rest[:length:length], d.rest[length:]
	return a, nil
}

func (d *batchDecoder) headers(a *files.Append) error {
	var others fields // Most appends have only a key, and need no map.
	for seen := 0; ; {
		line, err := d.line()
		if err != nil {
			return err
		}
		if line == "" {
			break
		}
		name, value, found := strings.Cut(line, ":")
		value = strings.Trim(value, " \t")
		known := slices.IndexFunc(appendHeaders, func(header string) bool { return strings.EqualFold(header, name) })
		switch {
		case !found || known < 0:
			return invalid("%.80q is neither a header of an append nor the empty line before its bytes", line)
		case seen&(1<<known) != 0:
			return invalid("it has %s twice", name)
		case appendHeaders[known] == keyHeader:
			a.IdempotencyKey = value
		case known < len(decidingHeaders) && strings.Count(value, ",") >= maxTags:
			return invalid("%s lists more than %d values", name, maxTags)
		case others == nil:
			others = fields{appendHeaders[known]: {value}}
		default:
			others[appendHeaders[known]] = []string{value}
		}
		seen |= 1 << known
	}
	if a.Refusal = others.allowAppend(d.caller, a.Name); a.Refusal != nil || others == nil {
		return nil
	}
	// A bad value leaves the rest of the batch readable, so it costs only its own append.
	var errs [4]error
	a.Conditions, errs[0] = others.conditions()
	a.Expiry, errs[1] = others.expiry()
	a.Fields, errs[2] = others.description(catalog.Verb_VERB_APPEND)
	errs[3] = httpheader.CheckNoneMatch(others["If-None-Match"])
	a.Refusal = cmp.Or(errs[:]...)
	return nil
}

func (d *batchDecoder) line() (string, error) {
	end := bytes.IndexByte(d.rest[:min(len(d.rest), maxLineBytes)], '\n')
	if end < 0 {
		return "", invalid("a line does not end before the body does, or within %d bytes", maxLineBytes)
	}
	start := d.lines.Len()
	d.lines.Write(bytes.TrimSuffix(d.rest[:end], []byte("\r")))
	d.rest = d.rest[end+1:]
	return d.lines.String()[start:], nil
}
