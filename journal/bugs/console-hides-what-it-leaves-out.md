# The console hid what it left out, and why it failed

**Found by** an outside test of the console in Chromium. The tests are in `test/console/honesty_test.go`.

| it showed | cause | now |
|---|---|---|
| "Not matching" with only a field showed exactly the lines with that field | The option was dropped without a pattern | It is refused, as on the command line |
| Fields matched case, and Live ignored "lines around", without a word | Neither applies there | A warning says so |
| Live dropped all but 5,000 lines in silence | The pane's limit told nobody | A warning says so |
| Live kept half a line that no longer matched once it was whole | A line was only ever amended | A last line that reached its file's end goes if the next search lacks it |
| A link from another bucket did not download, and its player blamed the browser | A shared URL does not follow such a link, and neither tells of a refusal | The URL is tried first |
| A link that was made during "Replace?" was replaced too, and a retained file was asked about | The put's only condition was the ETag | The names are counted again, and a sole name is a condition. A retained file is refused at once |
| "The gateway answered 403", and "does not answer" for a lost quorum | A `HEAD` has no body, and any failure of the status was called silence | The reason is fetched, from `/readyz` if the status is late |
| A failed upload looked like a success, and times had no zone | | It is red, and they have one |
