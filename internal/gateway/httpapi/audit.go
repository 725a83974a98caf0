package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/audit"
	"fernhill.example/quarry/internal/metadata/keyring"
)

const maxAuditBytes = 1 << 10

// auditKinds has the name of each route that needs an admin, or whose method is neither GET nor HEAD.
var auditKinds = audit.Kinds(map[audit.Kind]string{
	audit.Admin: "create_bucket create_key",
	audit.Repair: `start_audit stop_audit revoke_key begin_rotation finish_rotation sync_rotations change_node remove_node set_replicas set_zones give_up_zone
		recover lost_names reclaim pause resume finish_upgrade report_backup forget_backup`,
	audit.Change: `put overwrite truncate delete expiry mtime link rename undelete purge
		import import_written import_link import_rename import_range import_batch`,
	audit.AdminRead: "status fsck export changes census reclaiming records list_buckets get_bucket get_audit list_keys list_versions list_nodes",
	audit.Unrecorded: `append append_stream batch ingest ingest_otlp ingest_loki ingest_bulk tier repack
		share share_file`,
})

// beginAudit comes between a request's admission and its work.
func (x *exchange) beginAudit(r *route) (err error) {
	if r.method == http.MethodGet || r.method == http.MethodHead || auditKinds[r.name] >= audit.AdminRead {
		return nil
	}
	line := x.auditLine(r.name, x.name)
	line.Parameter = r.parameter
	if number, err := strconv.ParseInt(x.query.Get(r.parameter), 10, 64); err == nil && slices.Contains(valuedParameters, r.parameter) {
		line.Parameter += "=" + strconv.FormatInt(number, 10)
	}
	x.ctx, x.audit, err = x.Trail.Begin(x.ctx, auditKinds[r.name], line)
	return err
}

func (x *exchange) auditLine(operation, name string) audit.Line {
	if strings.HasPrefix(x.r.URL.Path, "/v1/keys/") {
		name = keyring.CleanID(name)
	}
	return audit.LineOf(x.r, x.caller, "http", operation, name)
}

// finishAudit takes the status and the error of any request.
func (x *exchange) finishAudit(operation string, status int, err error) {
	counted := audit.IsRefusal(status) || auditKinds[operation] == audit.AdminRead
	if x.audit == nil && !counted {
		return
	}
	code := ""
	if status == http.StatusUnauthorized {
		code = problemOf(errNoToken).Code
	} else if err != nil {
		code = problemOf(err).Code
	} else if x.noContent {
		status = http.StatusNoContent
	}
	if !x.audit.Finish(x.ctx, status, code) && counted {
		x.Trail.Count(x.countedLine(cmp.Or(operation, audit.Authenticate)), status, code)
	}
}

// countedLine has all the names that a request gives, although it may have been refused before its query was read.
func (x *exchange) countedLine(operation string) audit.Line {
	_, name := routesOf(x.r.URL.Path)
	query := x.r.URL.Query()
	if prefix := query.Get("prefix"); prefix != "" {
		name = entry.BucketOf(name) + "/" + prefix
	}
	line := x.auditLine(operation, name)
	line.Destination = audit.Shorten(cmp.Or(query.Get("link"), query.Get("rename"), query.Get("import-link"), query.Get("import-rename")))
	return line
}

// settleAudit is finishAudit for one file of a batch.
func (x *exchange) settleAudit(operation string, item int, name string, err error) {
	if err == nil {
		x.audit.Settle(item, http.StatusOK, "")
	} else if p := problemOf(err); !x.audit.Settle(item, p.Status, p.Code) && audit.IsRefusal(p.Status) {
		x.Trail.Count(x.auditLine(operation, name), p.Status, p.Code)
	}
}

func describeExpiry(expiry *entry.Expiry) map[string]any {
	switch {
	case expiry.At == entry.Never:
		return map[string]any{"never_expires": true}
	case expiry.At != 0:
		return map[string]any{"expires": formatTime(expiry.At)}
	}
	return map[string]any{"ttl_seconds": time.Duration(expiry.Ttl).Seconds(), "ttl_anchor": strings.ToLower(strings.TrimPrefix(expiry.Anchor.String(), "ANCHOR_"))}
}

func (x *exchange) answerNoContent() {
	x.noContent = true
	x.w.WriteHeader(http.StatusNoContent)
}

type auditJSON struct {
	Bucket string `json:"bucket,omitempty"`
}

func (x *exchange) getAudit() error {
	bucket, err := x.Buckets.AuditBucket(x.ctx)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, auditJSON{bucket})
}

func (x *exchange) startAudit() error {
	var setting auditJSON
	if err := x.readJSON(&setting, maxAuditBytes); err != nil {
		return err
	} else if setting.Bucket == "" {
		return invalid(`the body must name a bucket, as in {"bucket": "audit"}; DELETE turns the trail off`)
	}
	x.audit.Describe(setting)
	return x.Buckets.SetAuditBucket(x.ctx, setting.Bucket)
}

func (x *exchange) stopAudit() error { return x.Buckets.SetAuditBucket(x.ctx, "") }

func (x *exchange) verifyAudit() error {
	verdict, err := x.Trail.Verify(x.ctx, x.name)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, verdict)
}
