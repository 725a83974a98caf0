# Suspicions about the operator's commands and access

| the suspicion | what became of it |
|---|---|
| Under `--insecure-http`, a removed gateway can answer `quarry init` | [Fixed](../bugs/removed-gateway-answers-over-plain-http.md) |
| At eight versions of a key, a rotation from an older file ends the newest | [Fixed](../bugs/keep-old-ends-another-copys-secret.md) |
| A changed `authority_token` locks the operator out once gateways are restored on old identities | The runbook's steps lead back in, but [nothing said so, and they could miss a file](../bugs/refused-authority-blames-another-cluster.md). Fixed |
| `quarry up` with an old `authority.json` leaves out later nodes | [Fixed](../bugs/up-leaves-out-later-nodes.md) |
| `quarry init` takes new aliases in silence | [Fixed](../bugs/init-is-silent-about-new-aliases.md) |
| With two dead nodes, `quarry node replace` asks for the node that it has added | The refusal is right. [Its advice is fixed](../bugs/replace-asks-for-the-node-that-it-added.md) |
| `--ingest-key none` names a file | [Fixed](../bugs/ingest-key-none-names-a-file.md) |
| A public follower that is behind outlives its prefix on a gateway that is cut off | Already fixed: each turn of a follow calls `Key.Check`, which `TestAPublicReadEndsOnAGatewayThatIsCutOff` covers. On real processes, none of 16 followers got a byte that was appended after the prefix was closed, and all were broken off. One that read on at once got all the older bytes, for which a gateway has ten seconds. Those that waited 25 s got only what their sockets held |
| Just after all copies of a slab are unlinked, fsck counts a missing chunk and names no file | Seen on real processes, and no wrong answer: the file could still be read whole then. Nine seconds later its read failed, and fsck named it |
| `quarry node revive` can end without output, and a cluster may not serve after it | Did not show in six runs of `TestTheLastFounderThatIsRevivedElsewhereFindsItsCluster`, 18 revivals, on three busy cores. By reading, only a signal or a hang leaves no output. The tests now say which it was |
| A short test passed without [the fix for revived founders](../bugs/revived-founders-never-meet-a-later-node.md) | Explained: the nodes were revived while the others' last polls still held. Ten seconds later the same steps fail without the fix, whether or not stores were replaced. `TestTwoRevivedFoundersFindAMetaNodeThatJoinedLater` now shows that |
