# An HTTP/1.0 PUT without Content-Length got 200, and emptied the file

**How it showed.** `PUT … HTTP/1.0` with chunks, or with a body that ends with the connection, was acknowledged and stored as empty. With keep-alive, the body was then read as the next request.

**Cause.** net/http's parser removes and ignores `Transfer-Encoding` in HTTP/1.0, and takes a missing length for zero. Of a request with both headers it silently heeds one.

**Fix.** The server looks at the head's own bytes (`framing`), on both APIs' ports. A `PUT`, `POST` or `PATCH` in HTTP/1.0 without a length gets 411, and so does
any HTTP/1.0 request in chunks. A request with both headers gets 400. The connection is then closed.

**Tests.** `TestABodyWhoseEndIsInDoubtIsRefused` and `TestFramingIsSeenHoweverAHeadIsCut` in internal/gateway/httpserver.

**Cost.** One more pass over each head, without allocation. An HTTP/1.0 `POST` without a body must say `Content-Length: 0`.
