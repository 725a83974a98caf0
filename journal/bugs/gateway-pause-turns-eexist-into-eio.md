# A gateway's pause turned `EEXIST` into `EIO`

- **Found by** an outside test of the mount.
- **It showed:** A program that lost the race for a lock file got `EIO`.
- **Cause:** The client called any refusal after an unanswered attempt inconclusive, though a 412 binds all attempts.
- **Fix:** A 412 ends the doubt. `Link` asks for a free name by a condition, so that its refusal binds too.
- **Test:** `TestAFailedConditionEndsTheDoubt`.
