# With many large puts at once, almost none succeeded

**Found by** an outside test of the limits. Puts and reads of 50 MB had timed out on 400 stores too.

**How it showed.** 120 clients stored a thirtieth of what six did, over links of 100 Mbit/s. Nearly all got 503 every 20 s, and the status said healthy. Of 200 readers, 40 % failed.

**Cause.** A gateway sent up to 38 chunks at once. They shared the links evenly, were hedged for being slow, and reached a fixed timeout together.
A repair's block and a snapshot's page had a fixed 10 s, and so never crossed a link that needed longer.

**Fix.** Long transfers take turns by the link's measured speed, and time out only without progress ([the design](../full-links.md)). A repair's reads do the same. A snapshot's pages begin at 32 KiB, and grow to what takes four seconds, or 1 MiB.

**Tests.** `TestManyLargePutsShareASlowLink`, the seeded tests in `chunks/full_links_test.go`, `TestARepairGetsThroughASlowLink` and `TestASnapshotGetsThroughASlowLink`.

**Cost.** If all stores of a long transfer hang while their connections live, it fails after up to 60 s, and not 20. A long write whose three stores are all silent is hedged after 2 s.
A snapshot has about one more page. Large puts and reads on loopback are as quick as before, within much noise.
