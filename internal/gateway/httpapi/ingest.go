package httpapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/ingest"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const ingestPath, otlpPath, lokiPath, bulkPath = "/v1/ingest/", "v1/logs", "loki/api/v1/push", "_bulk"

var (
	ingestOptions = []string{"key"}
	// elasticOptions are what Elasticsearch's clients add to a URL. Only the pipeline means anything here.
	elasticOptions = []string{
		"key", "refresh", "timeout", "pipeline", "routing", "filter_path", "pretty", "human", "error_trace", "format", "v", "local", "master_timeout",
		"wait_for_active_shards", "wait_for_status", "require_alias", "require_data_stream", "list_executed_pipelines", "include_source_on_error",
		"_source", "_source_includes", "_source_excludes",
	}

	probeRoutes = []route{
		{"ingest_probe", "GET", "", elasticOptions, needsWithin(keyring.Append), (*exchange).answerProbe},
		{"ingest_probe", "HEAD", "", elasticOptions, needsWithin(keyring.Append), (*exchange).answerProbe},
	}
	// ingestRoutes has those of each path below a bucket's.
	ingestRoutes = map[string][]route{
		"":       append([]route{{"ingest", "POST", "", ingestOptions, needsWithin(keyring.Append), ingests(ingest.Lines)}}, probeRoutes...),
		otlpPath: {{"ingest_otlp", "POST", "", ingestOptions, needsWithin(keyring.Append), ingests(ingest.OTLP)}},
		lokiPath: {{"ingest_loki", "POST", "", ingestOptions, needsWithin(keyring.Append), ingests(ingest.Loki)}},
		bulkPath: {
			{"ingest_bulk", "POST", "", elasticOptions, needsWithin(keyring.Append), (*exchange).ingestBulk},
			{"ingest_bulk", "PUT", "", elasticOptions, needsWithin(keyring.Append), (*exchange).ingestBulk},
		},
	}
)

func isIngest(path string) bool { return strings.HasPrefix(path, ingestPath) }

// cutIngestPath forgives the slashes that a shipper adds when it joins its path to a configured URL. Only the bulk API's path has an index.
func cutIngestPath(path string) (bucket, index, rest string) {
	bucket, rest, _ = strings.Cut(strings.TrimPrefix(path, ingestPath), "/")
	if rest = strings.Trim(rest, "/"); strings.HasSuffix(rest, "/"+bulkPath) {
		index, _, _ = strings.Cut(rest, "/")
		rest = bulkPath
	}
	return bucket, index, rest
}

func ingestRoutesOf(path string) (offered []route, bucket string) {
	bucket, _, rest := cutIngestPath(path)
	if offered = ingestRoutes[rest]; offered == nil && ingest.AnswerToProbe(rest) != "" {
		offered = probeRoutes
	}
	return offered, bucket
}

func (x *exchange) answerProbe() error {
	if err := x.Buckets.FindCached(x.ctx, x.name); err != nil {
		return err
	}
	_, _, rest := cutIngestPath(x.r.URL.Path)
	ingest.MarkAsElasticsearch(x.w.Header())
	if x.r.Method == http.MethodHead {
		return nil
	}
	return x.answerJSON(http.StatusOK, json.RawMessage(ingest.AnswerToProbe(rest)))
}

func ingests(protocol *ingest.Protocol) func(*exchange) error {
	return func(x *exchange) error { return x.ingest(protocol) }
}

func (x *exchange) ingestBulk() error {
	_, index, _ := cutIngestPath(x.r.URL.Path)
	return x.ingest(ingest.Bulk(index, x.query.Get("pipeline")))
}

func (x *exchange) ingest(protocol *ingest.Protocol) error {
	if err := x.Keys.AwaitTime(x.ctx); err != nil {
		return err
	}
	request := &ingest.Request{
		Protocol: protocol, Bucket: x.name, Template: x.query.Get("key"), ContentType: x.r.Header.Get("Content-Type"), Arrival: x.Keys.ClusterTime(),
		Verify: x.digests.Verify, Reserve: func(bytes int64) error { return httpserver.Reserve(x.r, bytes) },
		NameWrites: func(count int, name func(int) string) { httpserver.NameWrites(x.r, count, name) },
	}
	request.IdempotencyKey, _ = x.header(keyHeader)
	if x.query.Has("key") {
		if err := ingest.CheckTemplate(request.Template); err != nil {
			return err
		}
	}
	store := func(body io.Reader, length int64) error {
		request.Body, request.Length = body, length
		report, err := ingest.Store(x.ctx, x.Files, request)
		if err != nil {
			return err
		}
		for _, rejected := range report.Rejected {
			if errors.Is(rejected.Reason, keyring.ErrForbidden) {
				x.settleAudit("ingest", 0, x.name, rejected.Reason)
			}
		}
		x.Metrics.Ingested(report.Stored(), len(report.Rejected))
		x.Metrics.Batched(report.Appends)
		if err := report.Describe(x.w.Header()); err != nil {
			return err
		}
		x.answering = true
		return protocol.Answer(x.w, report)
	}
	if ingest.Decodes(x.encoding()) {
		request.Encoding = x.encoding()
		return store(x.r.Body, x.r.ContentLength)
	}
	return x.withPlainBody(store)
}
