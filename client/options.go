package client

import (
	"strconv"
	"strings"
	"time"
)

// WriteOption qualifies a write. Where an If condition fails, so does the
// write, with [ErrPreconditionFailed].
type WriteOption func(*request)

func withHeader(name, value string) WriteOption {
	return func(r *request) { r.header.Set(name, value) }
}

// IfMatch requires the file's content to have this ETag.
func IfMatch(etag string) WriteOption { return withHeader("If-Match", etag) }

// IfExists requires the file to exist.
func IfExists() WriteOption { return IfMatch("*") }

// IfAbsent requires the name, or a rename's target, to be free.
func IfAbsent() WriteOption { return withHeader("If-None-Match", "*") }

// IfSize requires the file to have this size.
func IfSize(size int64) WriteOption { return withHeader("Quarry-If-Size", strconv.FormatInt(size, 10)) }

// IfFileID requires the name to still belong to this file.
func IfFileID(id string) WriteOption { return withHeader("Quarry-If-File-Id", id) }

// IfOnlyName requires the file to have no other name, which would show the change too. It is for a Put, an Append and SetMtime.
func IfOnlyName() WriteOption { return withHeader("Quarry-If-Only-Name", "true") }

// IfDestination requires a rename's target to lead to this file, with this ETag.
func IfDestination(id, etag string) WriteOption {
	return func(r *request) {
		r.header.Set("Quarry-If-Destination-File-Id", id)
		r.header.Set("Quarry-If-Destination-Match", etag)
	}
}

// IfDestinationID requires a rename's target to lead to this file, whatever its content.
func IfDestinationID(id string) WriteOption { return withHeader("Quarry-If-Destination-File-Id", id) }

// WithIdempotencyKey replaces the random key of one write, so that it can be
// repeated within ten minutes by another call or another process. An empty key
// leaves the random one, without which the client's own repeats would not be safe.
func WithIdempotencyKey(key string) WriteOption {
	if strings.TrimSpace(key) == "" {
		return func(*request) {}
	}
	return withHeader(idempotencyHeader, key)
}

// FirstSentTo makes a [File.Append] the repeat of one that had the same [WithIdempotencyKey] and [IfFileID],
// but was sent to another name of the file. Of the two, at most one is applied.
func FirstSentTo(name File) WriteOption {
	return func(r *request) { r.query += "&first-name=" + escape(name.String()) }
}

// WithContentType gives a file its type, on a Put or on the append that creates it.
func WithContentType(mediaType string) WriteOption { return withHeader("Content-Type", mediaType) }

// WithTypeHint has SetMtime replace the content type too, unless the file's headers lack the room or the cluster's upgrade is unfinished.
func WithTypeHint(mediaType string) WriteOption { return withHeader("Quarry-Type-Hint", mediaType) }

// WithCacheControl gives a file its Cache-Control header, as [WithContentType] gives it its type.
func WithCacheControl(value string) WriteOption { return withHeader("Cache-Control", value) }

// WithContentDisposition gives a file its Content-Disposition header, as [WithContentType] gives it its type.
func WithContentDisposition(value string) WriteOption {
	return withHeader("Content-Disposition", value)
}

// WithContentEncoding says that the caller has encoded the data. A Put stores it as it
// is, and reads report the encoding in their [Info]. An append must be "gzip" or "zstd",
// and is stored decoded. An empty encoding is none.
func WithContentEncoding(encoding string) WriteOption {
	if encoding == "" {
		return func(r *request) { r.header.Del(encodingHeader) }
	}
	return withHeader(encodingHeader, encoding)
}

// WithMtime gives the content that a Put, an append, an Overwrite or a Truncate leaves a time of the caller's
// choice. That is kept until the content changes again, and decides nothing: expiry counts from the cluster's own times.
func WithMtime(moment time.Time) WriteOption {
	return withHeader(mtimeHeader, moment.UTC().Format(time.RFC3339Nano))
}

// WithProgress reports how much of the body has been sent, from another
// goroutine. The count starts over with each attempt.
func WithProgress(report func(sentBytes int64)) WriteOption {
	return func(r *request) { r.progress = report }
}

// WithExpiry sets the expiry on a Put, or on the append that creates a file.
func WithExpiry(expiry Expiry) WriteOption {
	return func(r *request) {
		switch {
		case expiry.byRule:
		case !expiry.at.IsZero():
			r.header.Set("Quarry-Expires-At", expiry.at.UTC().Format(time.RFC3339Nano))
		case expiry.anchor != "":
			r.header.Set("Quarry-TTL", strconv.FormatInt(expiry.seconds, 10))
			r.header.Set("Quarry-TTL-Anchor", expiry.anchor)
		default:
			r.header.Set("Quarry-TTL", "none")
		}
	}
}

// Expiry says when a file is gone. The zero value is never.
type Expiry struct {
	at      time.Time
	seconds int64
	anchor  string
	byRule  bool
}

// ByRule leaves a new file's expiry to its bucket's rules, as a write without [WithExpiry] does.
func ByRule() Expiry { return Expiry{byRule: true} }

// Never makes a file permanent.
func Never() Expiry { return Expiry{} }

// At is an expiry at a fixed time.
func At(moment time.Time) Expiry { return Expiry{at: moment} }

// AfterCreation counts from the file's creation, or its last Put.
func AfterCreation(ttl time.Duration) Expiry {
	return Expiry{seconds: wholeSeconds(ttl), anchor: "created"}
}

// AfterModification counts from the last change of content, so each write moves it.
func AfterModification(ttl time.Duration) Expiry {
	return Expiry{seconds: wholeSeconds(ttl), anchor: "modified"}
}

// AfterSameAnchor is for [File.SetExpiry]. It counts from the last change if the file's expiry does so now, and otherwise from its creation.
func AfterSameAnchor(ttl time.Duration) Expiry {
	return Expiry{seconds: wholeSeconds(ttl), anchor: "same"}
}

// wholeSeconds rounds up: a file must never go sooner than was asked.
func wholeSeconds(ttl time.Duration) int64 {
	seconds := int64(ttl / time.Second)
	if ttl%time.Second > 0 {
		seconds++
	}
	return seconds
}
