# The last founder that was revived elsewhere knew no live address

**Found by** the review of 0742b95.

**How it showed.** Three founding machines died one after the other, and each meta node was revived on another host. After the third revival the cluster stayed down.

**Cause.** A new identity had the founders' first addresses, and its contacts left out all founders, also those that had moved.

**Fix.** A revived founder is a contact, and the identity corrects the founding roster with its new address.

**Tests.** `TestTheLastFounderThatIsRevivedElsewhereFindsItsCluster`.

**Cost.** None.

**Review.** In an independent review the cluster once did not serve after the first revival, beside other clusters on the same loopback addresses, and no logs were kept. The cause is not known.
In 106 more runs of that step, with ports of their own and 47 of them on starved cores, it served within 7 s.
