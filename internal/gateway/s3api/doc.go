// Package s3api serves the S3 API, as docs/s3.md describes it. It checks signatures (SigV4) and
// translates requests into calls of the files and buckets services. It has no rules of its own.
//
// # Corner cases
//
//   - A put or a copy replaces the content under all of a file's links; a completion or a rename takes over just the
//     one name. But an upload that only copies the whole of an object onto itself leaves the file in place, with its
//     id and its followers, and changes the metadata, class and ETag under all its links.
//   - A copy passes through the gateway. It gets 409 if a link or a rename gives its destination to the source's own
//     file meanwhile. So does the completion of a copy in parts.
//   - A copy of an object onto itself keeps its expiry, and its time of modification. It changes only the metadata,
//     the tags, the storage class or the checksum, and writes no byte. The same goes for a copy onto another link of
//     the same file. It gets 409 if the name goes to another file meanwhile, or if the content changes and it has a
//     condition, computes a checksum or replaces the tags but not the metadata. An upload keeps the expiry too if all
//     of its parts are copies of the object that it replaces, which is how clients copy large objects. Use ?expiry to
//     change an expiry.
//   - An upload with parts of the object that it replaces undoes no write. Its completion gets 409 if that object,
//     its tags, class or metadata have been changed, replaced or deleted since the first of them was copied. So pause
//     a large log's writers to change its class this way, or use ?tier. It also gets 409 if it has only such parts
//     and they leave out the object's end, unless they name its ETag in x-amz-copy-source-if-match, or it does in
//     If-Match.
//   - A completion gets 409 if ranges of one source were copied from versions that differ other than by appends,
//     unless x-amz-copy-source-if-match named each.
//   - GetObjectAttributes lists the parts of any multipart object, with their sizes but not their checksums.
//   - A new checksum of an object of over 5 GiB is given up if its client hangs up.
//   - A key with a zero byte cannot be uploaded in parts. XML cannot carry most control characters, so a key with one
//     must be deleted by itself, and not in a batch.
//   - A bucket is not empty while a name is being made in it, even by a request that then fails.
//
// A document with a misplaced attribute, text or element, or with an element twice, gets 400 MalformedXML, and
// changes nothing either. A write whose If-None-Match is empty or malformed, or a copy whose condition is no valid
// time, gets 400.
//
// Metadata that is not ASCII must be UTF-8, and comes back encoded by RFC 2047, as in =?UTF-8?b?S8O2bG4=?=. A client
// may send that back as it is.
//
// x-amz-expiration comes with reads, puts, copies and completions. Its rule-id is empty unless the object expires by
// the present rule of its name, counted from its last change. An upload under a rule that aborts it shows
// x-amz-abort-date and x-amz-abort-rule-id.
package s3api
