package restore

import (
	"encoding/json"

	"fernhill.example/quarry/internal/base/protocol"
)

const ignorePipelines = "ignore_pipelines"

// CarryPipelines leaves ignore_pipelines out of the documents of a source's buckets if the target does not know that setting.
// It never adds it, as a pipeline may be what removes secrets.
func CarryPipelines(documents map[string]json.RawMessage, targetVersion uint32) {
	if targetVersion >= protocol.RefusedPipelines {
		return
	}
	for name, document := range documents {
		documents[name] = withSetting(document, ignorePipelines, nil)
	}
}
