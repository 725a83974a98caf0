# The status advised restarting a node that only its gateway could not reach

- **Found by** an outside test of partial partitions.
- **It showed** as "meta-3 does not answer", with the advice to start it again, if need be on an empty folder.
- **Cause:** the advice went by the gateway's own call alone.
- **Fix:** if the root group runs and has the node as up, the advice begins with the network between it and that gateway.
- **Cost:** a node that has just died gets that sentence too, for about five seconds.
- **Test:** `TestTheStatusDoubtsItsOwnLinkToANodeThatOthersHear`.
