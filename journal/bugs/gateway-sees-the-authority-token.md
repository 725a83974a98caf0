# A gateway's thief was sent a token that never ends

**Found by** a review of the fix of [removed-gateway-derives-new-keys](removed-gateway-derives-new-keys.md).

**How it showed.** An independent review answered at a gateway's address while the operator ran a command. After that gateway's removal and a rotation of all keys, the token that it had been sent still ran the cluster.

**Cause.** `quarry key rotate`, `quarry up` and the commands that change nodes sent the `authority_token` to every gateway. It cannot be rotated, and with it `/v1/records` gives the current keys.

**Fix.** They send each gateway an HMAC of its name under that token. Only that gateway's identity has the hash of it.

The `authority_token` itself is still sent by an operator who passes it by hand, and to an address in `cluster.json` that is no gateway's, as a proxy may lead to any. For those cases the runbook now has steps that change it,
in `authority.json` and in the gateways' identities. It is no command, because the token must work whatever is down, and so cannot depend on the roster.

**Tests.** `TestNoTokenThatAGatewayWasSentOutlivesItsRemoval`. `TestTheRunbookEndsTheAuthorityToken` runs the runbook's own lines.

**Cost.** One field in a gateway's `node.json`.

**What remains.** A change takes a restart of each gateway, and nothing checks that the operator has left none out.
