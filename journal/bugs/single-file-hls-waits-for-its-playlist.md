# A single-file recording and its gateway waited for each other

- **Found by** an outside test of the fix for [the empty recording](single-file-hls-leaves-an-empty-file.md), before its release.
- **It showed:** With `-hls_playlist_type vod`, a clip of 47 MB stood still for five minutes, and was then stored empty.
- **Cause:** The gateway read only 16 MiB before it wanted the playlist, which ffmpeg sends last.
- **Fix:** The bytes are staged until the loan is decided, and committed then. An empty put whose loan is void fails.
- **Test:** `TestARecordersPostIsReadBeforeAnyPlaylist`.
- **Not fixed:** ffmpeg never sends that one request again, so its gateway's stop ends such a recording. No server can prevent that.
