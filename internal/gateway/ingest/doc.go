// Package ingest takes in log records in the protocols of log shippers. Each record becomes one line of
// the file that a template names, and a request's lines are appended in batches.
//
//	encoding.go                           decompresses a body in a way that only shippers use
//	lines.go, otlp.go, loki.go, bulk.go   decode a body, and write the answer
//	fields.go, template.go, batch.go      sort its records into files
//	ingest.go                             recognizes retries
//	store.go                              appends the lines
//
// journal/ingest.md has the reasons, and journal/ingest-speed.md the numbers.
//
// # Retries
//
// If a retry could be recognized, the gateway first has one shard remember that template and time, under the
// request's idempotency key or the hash of its body. A retry finds them there, and so makes the same appends with the
// same keys. Their receipts keep those that have landed from landing again. The bytes go to the stores meanwhile, but
// commit only once that shard has answered.
//
// The template comes from the gateway's cached roster. Each shard has the buckets' settings with its rules, and
// refuses a request that went by an older revision. The gateway then fetches the roster, and sorts again.
//
// # Unknown fields
//
// In OTLP and Loki's protocol, unknown fields are ignored. So an OTLP record whose body is misspelt is stored without
// it, unless only its case is wrong. But a stream, resource or scope that has an unknown field in place of its
// records, such as Values for values, counts as one rejected record. In JSON, so does a record with two bodies or
// lines. A list of records at the wrong depth is rejected too, or gets 400.
package ingest
