# Ingest keeps what it acknowledges

A Loki push of 800 KB of JSON got 204 and was dropped, because its escapes took it over a MiB. An unknown field or a `9.0` cost an OTLP record, `deflate` got 415,
a bulk retry doubled documents with ids, and `?pipeline=redact` stored the card numbers that the pipeline was to remove.

## Long lines

| option | verdict |
|---|---|
| Count only the text against 1 MiB | Each protocol needs its own count, and a shipper's own envelope would still count |
| Stream a long line as a large append | It leaves the batch, so order, receipts and the routing's gate would be written twice |
| One limit of 8 MiB as stored, and a staged append for each long line | Chosen. A MiB of control characters becomes 6 MiB. Other lines still go in pieces of a MiB |

A retry must make the same appends as its first attempt, through any gateway, or their idempotency keys conflict. Long lines and Loki's decoded escapes change those appends.
So both wait for version 11, and the recorded routing says which form the first attempt made. So do the records that were rejected before and are taken now, such as one with `9.0`.
At first those were not gated, and a retry of such a batch between an old gateway and a new one got 409, or 503 if it had several files.

A request of which nothing was stored gets 400, in the bulk API too, where Elasticsearch answers 200. The price: a shipper that repeats any failed request, as Logstash does, repeats that one.
The real syslog-ng did so too, and sent no line behind a full batch of rejected ones. It drops a batch after 422, so it gets that. Answering 200 with an error for each item would free Logstash and Filebeat, which were not run,
but then a request of which nothing was stored would be a success again.

## Unknown fields

OTLP's specification demands that they be ignored, so `{"message": "x"}` is now stored as a record without a body. Names are matched in any case, which saves the likeliest misspelling.
An unknown list in place of a scope's or resource's records still counts as a rejection, as whole records would vanish.

## Pipelines

`ignore_pipelines` is off by default and gains no speed: it lets a shipper work that cannot leave its pipeline out. The root group sets it on all buckets in the command that raises the version.
Storing the opposite, on new buckets only, would have needed no migration, but would give each new bucket a setting for ever. 10,000 long names take over the 512 KiB for settings,
so the flag does not count against those. A restore or a copy from an earlier version sets it as an upgrade would, and one into an earlier version leaves it out.

## Cost

`quarry bench ingest --protocol loki-json --rate 50000 --files 100 --duration 8s` on four cores of a busy machine, alternately, in MB for each server CPU second: 8.0, 7.6 and 7.9 before, and 7.5, 8.4 and 9.1 after.
Looking for needless escapes in each of Loki's lines slowed its decoder by about an eighth. The syntax check now notes them on its way.
