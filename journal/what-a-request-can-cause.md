# What a request can cause, and who pays for it

**The problem.** Limits were added as attacks were found. Four finds in one round were work that no limit knew of: a checksum, a match, the decoding of records, and a view on a meta node.
So this lists the work, from a reading of the gateway's routes and of every limit. The rule is that work is charged to its key before it is done, by what it costs.

| work | charged to the key as | by |
|---|---|---|
| a connection, its head and its answer | `requests`; before a key is shown, by address | bytes |
| a TLS handshake, a long head | turns, by address | one each |
| receiving a body | `write_memory`, `batch_memory`, `ingest_memory`, `upload_memory`, `temporary_files` | bytes, as they arrive |
| decompressing a body | `decoding_memory`, `decoding_cores` | the decoder's bytes; a core for each MiB |
| decoding log records | `ingest_memory`, `decoding_cores`, `small_writes` before the body is read | bytes; a core for 10 ms; a write for each KiB |
| decoding XML | the documents' memory, four turns | bytes and tags |
| staging and committing small writes | `small_writes`, `stranded_writes` | writes, and the bytes of their commands |
| any other change | `changes` of its shard | the verb, and the command's length |
| a change to a bucket | the buckets' limit | its size |
| its lines in the audit trail | `audit_memory` | bytes |
| a lookup | `lookups` of its shard | one |
| a long layout | `long_layouts`, `read_memory`, `temporary_files`; on the meta node a view and turns | its length; one |
| fetching and decompressing stored bytes | `fetches`, `short_fetches`, `read_memory`, `read_ahead_memory` | extents and bytes |
| a follow | `follows`, `follow_memory` | one; bytes |
| a listing, a feed, an export | `listings` | names |
| a checksum of stored bytes | `checksum_cores` | a core for each 32 KiB |
| a search | `searches`, `search_cores`, `search_memory`, `search_ahead_memory` | one; a core for 5 ms; bytes |
| a requested repack, the status, fsck | turns of their own | one |

## What is not charged

- **A single append counts as one write in the shedder,** up to 1 MiB. Its memory is charged by bytes. A weight would let it be shed with fewer than the promised 1,024 writes under way.
- **Parsing a batch of appends holds no core.** It has at most 4 MiB, and the shedder is asked first.
- **A meta node knows the keys of scans only.** Listings, lookups and watches of all keys share its turns, and only each gateway's own limits keep one key from taking them.
- **The slabs that a search or an export pins,** and those of [some downloads](bugs/slow-downloads-of-a-live-log-keep-every-staging-slab.md).
- **Some waits have no end of their own:** for fetches, which may be in the middle of an answer, for XML's turns, and for requested repacks, the status and fsck. Keys take turns there.
- **Many keys together** still [fill a limit](bugs/many-keys-fill-a-limit.md).
