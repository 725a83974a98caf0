# Searches wait for each other's memory

- **Found by** an outside test of the searches' budget. It is open.
- **It shows:** In 1 GiB, four searches at once meet a JSON line of 3 MiB, and end with `overloaded` after five seconds.
- **Cause:** Each keeps what it has and waits for more, and a key's share holds the whole needs of only one.
- **Tried:** Giving a long line's buffer back after each line. The memory for records and surroundings still fills the share. A search that waits would have to give all back, and begin again.
- **Test:** `TestFourSearchesOfLongLinesEndInLittleMemory` is marked.
