# Many keys together can fill one of a gateway's limits

**Found by** someone who is not recorded. It was a limit in docs/guarantees.md, and the review of 0742b95 listed it as a bug.

**How it showed.** About 30 keys that each keep all that they can get leave nothing for another.

**Cause.** What a request holds cannot be taken back, so a limit can only keep room for keys that may yet come. Its last eighth is that room, and each key gets a 256th of the limit from it.

**Fix.** None: this is open. A newcomer's room must be kept free for it, be added to the limit, or be taken from another key.

- **Keeping it free cannot work.** The first two keys are promised 70 % and 14 %, and may never give them back. The other 16 % of `temporary_files` are 327 files, and of `follows` 1,966.
  A cluster may have 1,998 more keys, and a request needs a whole file or follow. In `write_memory` each would get 21 KiB. Smaller shares only raise the number of keys that it takes.
- **Adding it was tried.** A key that held nothing got its 256th even from a full limit. The test then passed, but 2,000 keys held 8.7 times each large limit, such as 2.2 GiB of `write_memory` alone,
  and 500 times the smallest. That breaks the bound on a gateway's memory, and a gateway that runs out of it shuts out everybody, the operator too. So it was not kept.
- **Adding only a little** was weighed too: one small claim for each key that holds nothing, up to an eighth of the limit. That would pass the test, whose claims weigh one. But a large read or write would still be shut out by 30 keys,
  and a gateway's bound on memory would rise by an eighth.
- **Keeping the last 80th for keys that hold nothing** was worked out later. It would take 180 more keys to fill `requests`, and so pass the test. But one first claim of 3 MiB fills that part of `write_memory`, and a limit of 32 has no such part.
- **Taking it** means ending requests that were admitted. A read may break only if its gateway or its client stalls, and a body that has arrived whole must be carried out. So those promises forbid it.

Only a quota for each key, set by the operator, would avoid all three, and that is a new feature. No data is lost and no answer is wrong: the others get 429, the operator can get in, and the log names keys to revoke.

**Tests.** `TestManyKeysTogetherDoNotShutOutAnother`, which is expected to fail.

**Cost.** None.
