# An HTTP/1.0 PUT without Content-Length got 200, and emptied the file

**Found by** the review of 0742b95.

**How it showed.** `PUT … HTTP/1.0` with chunks, or with a body that ends with the connection, was acknowledged and stored as empty. With keep-alive, the body was then read as the next request.

**Cause.** net/http's parser removes and ignores `Transfer-Encoding` in HTTP/1.0, and takes a missing length for zero. Of a request with both headers it silently heeds one.

**Fix.** The server looks at the head's own bytes (`framing`), on both APIs' ports. A `PUT`, a `PATCH`, an append or a batch in HTTP/1.0 without a length gets 411, and so does
any HTTP/1.0 request in chunks. Another such `POST` is served, but fails if it reads a body. A request with both headers gets 400. The connection is then closed.

**Tests.** `TestABodyWhoseEndIsInDoubtIsRefused` and `TestFramingIsSeenHoweverAHeadIsCut` in internal/gateway/httpserver, and `TestAPostInOldHTTPNeedsALengthOnlyForABody` in test/api.

**Cost.** One more pass over each head, without allocation. An HTTP/1.0 `PUT` without a body must say `Content-Length: 0`, also one that makes a bucket.

**Review.** The first fix refused every such `POST`. But nginx speaks HTTP/1.0 to its upstream unless told otherwise, so behind nginx 1.22 a `curl -X POST` got 411 for
`?rename`, `?link`, `?truncate`, `?tier`, `?repack` and fsck, none of which takes a body. They work again. Uploads by curl, awscli and rclone pass through that nginx.
