# Many keys together can fill one of a gateway's limits

**How it showed.** About 30 keys that each keep all that they can get leave nothing for another.

**Cause.** What a request holds cannot be taken back, so a limit can only keep room for keys that may yet come. Its last eighth is that room, and each key gets a 256th of the limit from it.

**Fix.** None. A cluster has up to 2,000 keys, and one request may need up to an eighth of a limit, so no division keeps room for all. Smaller shares would only raise the number of keys that
it takes, and would refuse the ordinary requests of a modest key beside one greedy one, which `TestOneKeyGetsMostAndLeavesRoomForThirtyMore` forbids. A full fix must end requests that were
admitted, or give keys quotas, and both are new features. No data is lost and no answer is wrong: the others get 429, and the log names the keys to revoke.

**Tests.** `TestManyKeysTogetherDoNotShutOutAnother`, which is expected to fail.
