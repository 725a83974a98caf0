# A playlist was stored before its segment

**Found by** the test of the HLS player, which was then loosened, and again by an outside test of suspected losses.

**How it showed.** A viewer that asked for each segment as soon as ffmpeg's playlist listed it got 404 for 14 of 15, for up to 88 ms.

**Cause.** ffmpeg sends the segment and then the playlist, and waits for neither. Only writes to one name took turns, so the short playlist committed first.

**Fix** (`httpserver/playlist.go`). The put of a playlist waits for its client's earlier puts, and a delete waits for its earlier playlists. A playlist is known by its extension. Now 0 of 14 got 404.

| option | verdict, on paper |
|---|---|
| Every unawaited put waits for all earlier ones | All cameras of one address would share one write for each commit, and [be dropped as appends were](hung-up-appends-queue-until-they-are-dropped.md) |
| Wait only for uploads that are whole | A segment's end is still in ffmpeg's kernel when the playlist comes |
| Wait a minute for each upload that has begun | DASH opens a segment's request when the segment starts, and an archive's `PUT` lasts hours |

**Cost.** A playlist appears one commit later. Beside another upload of the same address and key whose body is arriving, it can be two seconds late. While a segment waits for a stopped shard, so do that client's playlists.
The wait counts as a stall, so a playlist that has waited undoes no later write.

**Tests.** `TestEachListedSegmentCanBeRead` with real ffmpeg, `TestAPlaylistIsStoredAfterTheSegmentThatWasSentBeforeIt`, and those of `playlist_linux_test.go`. The player's test again fails on any 404.
