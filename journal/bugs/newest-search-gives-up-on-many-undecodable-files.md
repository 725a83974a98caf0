# `--newest` gave up among many undecodable files

**Found by** an outside test of searches.

**How it showed.** With 300 files in xz it ran for minutes, and then failed without its one match. It now takes 6 s on a busy machine.

**Cause.** Each such file cost a round and a place in the cursor, and each skipped file a listing.

**Fix.** The first one begins a walk by key that only names them, whose cursor is one key. The rounds after that pass over them.

**Tests.** `TestTheNewestLinesComeAfterAnyNumberOfUndecodableFiles`.

**Cost.** Sound compressed files beside an undecodable one are decoded once more. Files with lost bytes are still limited to 256.
