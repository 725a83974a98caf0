# An identity that had never run could not be removed

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/security.md had it as a limit. Who saw it first is not recorded.

**How it showed.** A meta node's identity was issued and went astray. `quarry node remove` said "no such node", and with its certificate an independent review deleted every copy of a file.

**Cause.** Nodes let in any certificate that the roster has not heard of, as its node may have just joined. Only a member could be removed.

**Fix.** `node remove` and `node replace` look such a name up in `authority.json`, and a new command of the root group puts it straight among the removed nodes. If the node joins meanwhile, it is drained as usual.

**Tests.** `TestAnIdentityThatNeverRanCanBeRemoved`.

**Cost.** One command in the protocol, and `POST /v1/nodes/{name}?revoke`.

**What remains.** Until it is removed, such an identity is valid, and `quarry node list` does not show it.
