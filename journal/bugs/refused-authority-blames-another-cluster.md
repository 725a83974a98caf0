# A gateway with an older `authority_token` was called another cluster's

- **Found by** a tester of the operator's commands, by reading.
- **It showed** after the token had been changed, and a gateway restored on its old identity: commands said that it belonged to another cluster, or only that the token was refused.
  The runbook's steps also passed over a `node.json` that had been saved without a space after its colons, so that gateway kept the old token.
- **Cause:** a 401 was taken to have one meaning, and the steps matched one layout of JSON.
- **Fix:** the message names both causes and the way back in, also in a rotation. The steps take any number of spaces.
- **Cost:** none. A restored identity takes the old token until the steps are repeated, since that token must work whatever is down.
- **Test:** `TestAGatewayOnAnOldIdentityLocksNoOperatorOut` and `TestARotationSaysWhyTheAuthorityIsRefused`.
