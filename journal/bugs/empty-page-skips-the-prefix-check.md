# Empty page skips the prefix check

**Found by** an outside test of the APIs.

**How it showed.** With `max-keys=0`, a listing that was wider than its key's prefix got an empty 200.

**Cause.** Such a page never reaches the files service, which checks the prefix.

**Fix.** The handler checks it for that page.

**Test.** `TestAnEmptyPageBeyondAKeysPrefixIsRefused`.
