# Searching shipped lines and compressed files

`"level":"error"` matched none of 1,568 such lines from the OpenTelemetry Collector, as they are stored with `\"`. A gzip file under a name with a random ending gave "no match" too.

## Which lines have texts

| option | verdict |
|---|---|
| Store the text bare | Stored lines must keep their fields, and old ones would stay unfound |
| Every JSON line | An application's own file would no longer answer as it does to grep |
| The lines of ingested files | A copy or a compressed rotation loses that mark, and an index would depend on more than the bytes |
| Objects with the names of an envelope | Chosen, in package `logline`. An application's own line with `time` and `message` counts too, which can only add matches |

Only the message and the strings with escapes are texts. With all strings, `^error` would match each line with such a label.

## Finding them quickly

Decoding each line takes the gateway from 186 to 70 MB a CPU second. So a literal is looked for in the stored bytes, with any backslashes between its own, and only such lines are decoded.
Cutting the literal at its quotes would be simpler, but leaves `level` of `"level":"error"`. Any character can also be `\uXXXX`, so a second pass looks for those codes of the literal's characters.
That pass ran at about 4.3 GB/s by its rarer byte and at 5.7 by words. Leaving `\u0041` undecoded would save it, but make a rule that an index must copy. A window without a backslash needs neither.

These are MB for each CPU second of the gateway, in 160 MB of plain lines or 307 MB of Loki's envelopes around JSON, repacked. Each is the median of nine alternating runs on four cores of a busy machine.

| text | pattern | before | after |
|---|---|--:|--:|
| plain | a rare literal | 331 (313 to 358) | 327 (303 to 342) |
| plain | no literal | 172 (164 to 184) | 169 (163 to 177) |
| envelopes | a rare literal | 451 (444 to 489) | 413 (400 to 434) |
| envelopes | a rare literal with quotes | 468 (444 to 488) | 423 (410 to 439) |
| envelopes | `"level":"error"`, in one line of 32 | 511, and none found | 375 (358 to 421) |
| envelopes | no literal | 186, and none found | 70 (67 to 72) |

Three runs of `quarry bench search` on plain lines, each on a new cluster and minutes apart, were less kind: 398, 459 and 377 before, and 353, 346 and 353 after. They were not repeated on a quiet machine.

## Compressed files

The first bytes decide, and no name. To read them when a file is opened would double the reads of small files. So the scanner stops when it sees a magic number,
and its segment starts again as the whole decoded file once it is first in the queue, where the search owns the memory for it. A name or type that suggests a compression only has that found out earlier.

## Envelopes without a literal, again

`BenchmarkEnvelopes` had no such pattern, as `=` served its last one for a literal. With one, a third of the time is the DFA, which reads the line and then its text, a quarter the unquoting, and a quarter the walk over strings.
That walk now skips a message in which no name ends in `log` or `message`. Four alternating runs on a busy machine gave 81, 80, 80 and 89 MB/s before, and 98, 95, 100 and 89 after. Most of the loss remains.
