# A whole put was dropped for a later change of tier or expiry

**Found by** a tester of [the fix for later changes of expiry](abandoned-write-undoes-later-expiry-or-self-copy.md), which had caused it, on real processes.

**How it showed.** ffmpeg exited while its uploads still waited in the gateway. Its script then set the playlist's tier or expiry. All the waiting playlists were dropped, and the stream stayed cut short.

**Cause.** Any later change of the expiry, the tier or the attributes superseded a put whose sender had left. A file did not remember which of them had been set.

**Fix.** It now remembers the three apart. A put that sets no tier ignores a later one. Any other is refused once, so that its gateway looks for the sender. If that has left, the put is sent again and *yields*:
its content is stored, and the later expiry or tier stays. That is what the order of arrival gives. A put whose sender waits still sets both.

A put is still dropped where yielding could do harm:

- after a copy of the object onto itself, as those attributes describe the old content (its checksums, its encoding, rclone's time);
- if the change may have come before the put, whose content must not end by an older expiry;
- if it has a key or conditions, or the change had conditions ([why](acknowledged-put-takes-the-old-contents-expiry.md));
- if the file has expired, or another put has since replaced that expiry, unless [both are permanent](pipeline-loses-its-tail-and-a-later-expiry.md).

An abandoned completion or rename is dropped as before.

**Tests.** `TestAnAbandonedPutIsStoredUnderALaterExpiryOrTier`, `TestAnAbandonedPutTakesOverNoEarlierExpiry`, and `TestAnAbandonedRequestIsCarriedOutIfItIsTheLatest` in its earlier form.
`TestAnAbandonedRequestUndoesNoLaterAdjustment` was [changed](../replaced-tests.md).

**Cost.** A put that yields takes two commits. A time to live that it keeps runs from its own commit, like that of any put. `Entry` has two more fields, and `Timing` and `Result` one each, under protocol 6 and format 10.
