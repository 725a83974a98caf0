# Turning the trail on silently ended a shipped log named audit

**Found by** an outside test of keys and the audit trail.

**How it showed.** With the template `{service}/{date}.log` and the trail in the same bucket, each line of the service `audit` was dropped, and its shipper got 204.

**Cause.** The trail reserves `audit/`, and nothing looked whether that was in use.

**Fix.** A bucket is refused if that folder has a user's file, or its ingest key begins with it. If a record's fields lead there later, it goes to `%61udit/`, as other values are percent-encoded. To reserve only names of the trail's form would have let any writer plant lines that a search of the folder finds.

**Tests.** `TestTheTrailTellsWhatHappened`.

**Cost.** Turning the trail on lists the folder. A shipper's retry that spans the end of the trail may store such a record under both names.
