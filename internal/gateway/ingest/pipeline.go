package ingest

import (
	"fmt"

	"fernhill.example/quarry/internal/gateway/files"
)

// ErrPipeline is a files.ErrInvalid that a bucket's setting can end.
var ErrPipeline = fmt.Errorf("%w: Quarry runs no ingest pipelines", files.ErrInvalid)

// namesPipeline reports whether this value of Elasticsearch's parameter asks for one.
func namesPipeline(value string) bool { return value != "" && value != "_none" }

// checkPipeline refuses a request whose sender counts on processing that Quarry does not do, such as the removal of secrets.
func (a *attempt) checkPipeline() error {
	switch {
	case a.batch.pipeline == "" || a.by.Settings.GetIgnorePipelines():
		return nil
	case a.by.MayBeStale():
		return files.ErrStaleSettings // No shard would check the settings for these records.
	}
	return fmt.Errorf(`%w, and so not %.80q; leave it out, or have the documents stored as they are with "quarry bucket settings %s --ignore-pipelines"`,
		ErrPipeline, a.batch.pipeline, a.Bucket)
}
