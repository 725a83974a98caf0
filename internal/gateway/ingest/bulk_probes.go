package ingest

import (
	"net/http"
	"strings"
)

// MarkAsElasticsearch adds the header without which Elastic's clients refuse an answer.
func MarkAsElasticsearch(header http.Header) { header.Set("X-Elastic-Product", "Elasticsearch") }

const basicLicense = `"license":{"uid":"quarry","type":"basic","mode":"basic","status":"active"}`

// probes are what shippers ask of Elasticsearch before they send to it, with the answers that let them go on.
var probes = map[string]string{
	"": `{"name":"quarry","cluster_name":"quarry","cluster_uuid":"quarry","version":{"number":"8.17.0","build_flavor":"default",` +
		`"minimum_wire_compatibility_version":"7.17.0","minimum_index_compatibility_version":"7.0.0"},"tagline":"You Know, for Search"}`,
	"_cat/health":     `[{"cluster":"quarry","status":"green"}]`,
	"_cluster/health": `{"cluster_name":"quarry","status":"green","timed_out":false}`,
	"_license":        `{` + basicLicense + `}`,
	"_xpack":          `{` + basicLicense + `,"features":{"ilm":{"available":false,"enabled":false}}}`,
}

// installables begin the paths of what a shipper would install if it found none. Files need none of them.
var installables = []string{"_index_template/", "_template/", "_ilm/policy/", "_ingest/pipeline/", "_data_stream/"}

// AnswerToProbe returns the JSON for a GET of a path below the bucket's, or "" if no shipper probes that.
func AnswerToProbe(path string) string {
	for _, start := range installables {
		if strings.HasPrefix(path, start) {
			return "{}"
		}
	}
	return probes[path]
}
