# A removed gateway's identity gave the secret of every later key

**Found by** the review of 0742b95, which reproduced it. It was known before: docs/security.md had it as a limit. Who saw it first is not recorded.

**How it showed.** An independent review removed a gateway, rotated all keys and made a new one. With the old identity and a key's id, which is public, it read a file.

**Cause.** A secret was derived from the id and from a seed that every gateway has for the cluster's whole life.

**Fix.** Each key, and each version of a key of `cluster.json`, has a random salt in the roster, which goes into its secret. Stores, repackers and removed nodes are not sent it, and meta nodes lack the seed.
The identity still opens the keys of its own time, and has the founding tokens in plain. So removing a gateway now says what to rotate, and the runbook has the steps.

**Tests.** `TestARemovedGatewaysIdentityOpensNoKey`, `TestNoSecretFollowsFromTheSeedAndAnID`.

**Cost.** 28 bytes for each key in the roster, and so a new data format and protocol.

**What remains.** The removed gateway's certificate is [still good for HTTPS](removed-gateway-passes-for-its-host.md) under its host's names.

**Review.** An independent review found that [the operator's commands gave every gateway the `authority_token`](gateway-sees-the-authority-token.md), which opens all later keys.
