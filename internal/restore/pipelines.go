package restore

import (
	"encoding/json"

	"fernhill.example/quarry/internal/base/protocol"
)

const ignorePipelines = "ignore_pipelines"

// CarryPipelines changes the documents of a source's buckets for a target of another version. A cluster before
// protocol.RefusedPipelines ignores pipelines without a setting, and its buckets go on doing so, as after an upgrade.
func CarryPipelines(documents map[string]json.RawMessage, sourceVersion, targetVersion uint32) {
	for name, document := range documents {
		if targetVersion < protocol.RefusedPipelines {
			documents[name] = withSetting(document, ignorePipelines, nil)
		} else if sourceVersion < protocol.RefusedPipelines {
			documents[name] = withSetting(document, ignorePipelines, true)
		}
	}
}
