# clients.json kept a URL that nobody had put there

**Found by** an outside test of the operator's tools. [Keeping edited URLs](node-add-turns-https-back-to-http.md) caused it.

**How it showed.** The operator edited a URL in `cluster.json` alone, and a rotation copied it to `clients.json`. After the next edit, new tokens were still handed out with the first URL.

**Cause.** A rewrite took every URL that the authority does not generate for an edit of that file, also one that the last rewrite had put there. Without the authority it took all for edits.

**Fix.** `clients.json` has digests of the addresses that it was given, one for the gateways and their CA and one for the S3 endpoint. While they match, it follows `cluster.json`.
If `cluster.json` is lost they stay as they are, or an `https` URL would turn plain.

**Test.** `TestClientsFollowTheOperatorsAddressesUntilTheirOwnAreEdited`.

**Cost.** A new field, which clients ignore. A file of an earlier release has none, so a URL that the authority did not generate counts as edited there.
