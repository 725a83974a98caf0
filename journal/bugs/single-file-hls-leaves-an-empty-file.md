# `-hls_flags single_file` left an empty recording

- **Found by** an outside test of recordings.
- **It showed:** The playlist listed 600 KB of a file without a byte, and ffmpeg exited with 0.
- **Cause:** ffmpeg 5.1 opens a `PUT` of the file that stays empty, and sends the bytes by a plain `POST`, which had no route. That `POST` also lacks the headers that ffmpeg was given, and so the key. ffmpeg exited with 0 even when every connection was reset.
- **Fix:** A recorder's plain `POST` is a put that grows as it arrives. One without a key borrows that of the empty `PUT` from its address. A balancer's clients share an address, so nothing is stored until the key's holder has listed the file in a playlist, or ended its `PUT` empty, and a second such `POST` voids the loan (`recording/loan.go`).
- **Test:** `TestARecordersPostGrowsAheadOfItsPlaylist`, `TestAStrangersPostStoresNothing`, and `direct/single` with the real ffmpeg.
