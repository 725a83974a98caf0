# `--field` found nothing in shipped JSON lines

**Found by** an outside test of searches.

**How it showed.** `--field level=error` exited with 1 for logs that came through Loki's protocol, OTLP or Docker's format.

**Cause.** Only patterns looked into an envelope's message.

**Fix.** A message that is a JSON object gives its fields to the line, as `level` and as `line.level`, through up to three envelopes. The index got a second edition, with the words of those values.

**Tests.** `TestALineHasTheFieldsThatItsApplicationWrote`, against a model, and `TestNoEditionRulesOutWhatALineIsNowReadAs`, with indexes that c42108a5 has built.

**Cost.** An index of the first edition rules out no block with the word `line`, `body`, `message` or `log` for a field, until a repack renews it. [The design](../complete-searches.md) has the figures.
