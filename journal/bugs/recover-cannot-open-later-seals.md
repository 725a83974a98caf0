# A recovery could not open the seals from after a meta certificate had ended

**Found by** a tester of the operator's tools, with [recover-asks-only-the-backups-nodes](recover-asks-only-the-backups-nodes.md).

**How it showed.** A meta identity was taken back, and a key revoked. The meta nodes' whole machines then went back to before both. With no gateway up that knew, `quarry recover` let the key in again, though every store knew better.

**Cause.** The stores keep the keys [under a seal](recover-revives-revoked-access.md), whose salt changes with each ended meta certificate. The old machines lack that salt.

**Fix.** Once there is a salt, stores and repackers get a second seal, which needs none (`roster/sealed_ids.go`). The ended node can read and make that one too. So it has only the ids of the keys, from which no token follows,
and the public prefixes. The recovery drops each key, and each version of a key of `cluster.json`, that the seal lacks.
If no version of a key of `cluster.json` is left whose salt it knows, none passes until the operator rotates that key. At first the `admin_token` was exempt, which was [a bug](recover-keeps-an-admin-token-that-locks-out.md).

**Tests.** `TestARecoveryOpensSealsFromAfterAMetaCertificateHasEnded`, `TestARecoveryWithAnEarlierSaltEndsTheVersionsOfATokenThatHadEnded`,
`TestOneStoreAndAnEndedMetaNodeEndNoKeyInARecovery`, `TestForgedKeyIDsMakeNoVersionValid`.

An independent tester showed on real processes that the seals hold where ccc43f8 failed, and that format 9 and protocol 5 are refused clearly and left untouched.

**Cost.** One field in the protocol, which is now 6. Once a meta certificate has ended, each roster that a store is sent has the keys' ids twice (48 KB more at most). With a store's identity, the ended node's thief can read those ids.

**One store is enough for keys.** At first the second seal counted only if two nodes handed back the same, as the ended node can forge it. That weighed the harms wrongly: a false seal can only end keys, and to doubt a true one lets a revoked key in.
Now each seal counts (`meta/access_ids.go`). A version of a key of `cluster.json` stays only if every later seal has it, so a forged one cannot outbid a true one.
The price is that the thief of both an ended meta node and a store can end all keys in a recovery, after which the `authority_token` makes new ones.
`TestOneStoreKeepsAKeyOutOfARecoveryWithAnEarlierSalt`, `TestOneStoreKeepsKeysAndPrefixesOutWhenAllOtherMachinesGoBack`, `TestAForgedSealKeepsNoVersionThatATrueOneHasEnded`.

**What remained.** A node's removal still took two stores. A removal cannot be undone, so a forged one of stores or meta nodes would lose data.
A forged one of gateways would silence the nodes that know best what was revoked. Also, one seal does not count against a later one than the backup's on which all other stores agree, as `TestOneStoreAndAnEndedMetaNodeEndNoKeyInARecovery` demands.
These ways out were weighed, and not built:

- The new token's salt in the second seal. The ended identity knows all that the backup's folders and a revived identity know, so its thief could read that too.
- The seals' salt under a key of each meta node's own. That key is lost with the machine, and a backup is then started under a revived identity.
- To refuse a recovery for a seal that does not open. Any one store could then prevent it.

**The rest is a question** (`meta/access_doubts.go`). The last way out works once the operator can overrule the store: the recovery stops until each removal that only one store names is confirmed or denied. So does a lone later seal of key ids.
The gateway first asks all meta nodes, and only then tells any to go on, since the shards of one that had no doubt would otherwise have given up their writes already. That costs one more round of calls to all nodes.
A meta node follows a confirmation only if a store tells it the same, and takes the node's id from its own roster. A liar that names something new each time must be stopped, and the question names it.
`TestOneStoreKeepsANodeOutOfARecoveryWithAnEarlierSalt`, `TestTheOperatorDecidesOnALoneLaterSeal`, `TestAConfirmedRemovalEndsOnlyTheNodeThatWasNamed`.
