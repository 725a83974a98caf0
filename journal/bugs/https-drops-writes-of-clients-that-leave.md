# Over HTTPS, a client that sent a whole write and left lost it

**Found by** the review of 0742b95.

**How it showed.** A script sent one whole PUT and closed its socket without reading. Over HTTP the file was always stored, and over HTTPS hardly ever.

**Cause.** Under TLS 1.3 the gateway sent a session ticket behind its handshake. It lay unread, so the close became a reset, and the client's
kernel dropped what it had not sent.

**Fix.** The public ports send no session tickets.

**Tests.** `TestAWriteIsStoredThoughItsClientLeavesOverHTTPS`, `TestPutsOverHTTPSOutliveTheirSenders`.

**Cost.** No TLS session is resumed, so each connection takes a full handshake.

**Review.** The first test fails on the old code. Nothing else was found.
