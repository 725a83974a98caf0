# The console's log viewer

The console took only the admin token, listed flat names, and showed no line of any log.

## The live tail

| option | |
|---|---|
| a `?follow` for each file | A browser keeps six HTTP/1.1 connections to a host. The sixth file would block the console's own requests. Not built |
| a listing, then a `Range` of each file that has grown | The page would need its own line splitter and decoder, and JavaScript's patterns differ from RE2's. Not built |
| **a listing, then a search of each such file from its last listed write** | The gateway splits, decodes and matches, so a live line is the line that a search finds. The page drops the lines that it has by their offsets |

It costs a listing twice a second, and up to a second of each growing file is fetched twice. A line without its end is shown, and amended later.
Files go by their ids, so a rotation repeats nothing.

A key had no way to learn its buckets over HTTP. `GET /v1/buckets` is documented to refuse it, so `GET /v1/access` is new.

## A flaky test of the player

The HLS test failed a whole run of CI with hls.js's network error `aborted`. In hls.js that comes only from its own `abort()`, as when a seek
cancels the segment in flight; a broken connection is `fragLoadError`. The test now passes over that one report, unless it is fatal.

## A broken answer in a browser

A search that meets a damaged file sends an `error` record, and breaks the connection. On a busy machine Chromium got both at once, and gave the page none of the
lines before them. So the console asks for an `unbroken` answer.
