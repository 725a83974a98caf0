# `--ingest-key none` sent all logs to a file named `none`

- **Found by** an outside review of the command line, by reading.
- **It showed** as that template in the bucket's settings.
- **Cause:** `none` undoes every other setting, but this one knew only `default`.
- **Fix:** both words undo it.
- **Cost:** the template `none` can be set only through the API.
- **Test:** `internal/cli/testdata/bucket_settings.txtar`.
