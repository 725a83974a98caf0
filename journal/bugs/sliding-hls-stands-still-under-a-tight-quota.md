# A sliding recording filled its quota with segments whose deletes waited

- **Found by** an outside test of recordings.
- **It showed:** With `-http_persistent 1`, a window of three segments grew to 16 files, and the playlist stood still.
- **Cause:** A delete waited until the segments' connection fell silent, or had brought 8 MiB more.
- **Fix:** It also goes on once a playlist on that connection has ceased to list its file. The end of its put alone would have let it pass playlists that still list it.
- **Cost:** A pipeline's playlists of up to 1,024 files are read.
- **Test:** `TestADeleteGoesOnOnceItsPlaylistHasDroppedIt`.
