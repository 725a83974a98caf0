package s3api

import (
	"net/http"

	"fernhill.example/quarry/internal/gateway/audit"
)

// auditKinds has the name of each route that needs an admin, or is no read.
var auditKinds = audit.Kinds(map[audit.Kind]string{
	audit.Admin:      "create_bucket delete_bucket put_lifecycle delete_lifecycle put_cors delete_cors put_setting delete_setting",
	audit.Change:     "put copy complete_upload rename delete delete_many",
	audit.AdminRead:  "get_lifecycle",
	audit.Unrecorded: "append begin_upload put_part copy_part abort_upload put_tags delete_tags",
})

// beginAudit comes between a request's admission and its work.
func (x *exchange) beginAudit(r route) (err error) {
	kind := auditKinds[r.name]
	if r.isRead() || kind == audit.Unrecorded || r.name == "put_setting" && r.level == onObject { // Those of an object change nothing.
		return nil
	}
	line := x.auditLine(r.name, x.key)
	line.Parameter = r.parameter
	x.ctx, x.audit, err = x.Trail.Begin(x.ctx, kind, line)
	return err
}

func (x *exchange) auditLine(operation, key string) audit.Line {
	name := x.bucket
	if key != "" {
		name += "/" + key
	}
	if operation == "" { // It may have named a key without having its secret.
		return audit.LineOf(x.r, nil, "s3", audit.Authenticate, name)
	}
	return audit.LineOf(x.r, x.caller, "s3", operation, name)
}

// finishAudit follows the answer to any request.
func (x *exchange) finishAudit(operation string, err error) {
	counted := audit.IsRefusal(x.status) || auditKinds[operation] == audit.AdminRead
	if x.audit == nil && !counted || operation == "preflight" {
		return
	}
	code := ""
	if err != nil {
		code = problemOf(err).Code
	}
	if !x.audit.Finish(x.ctx, x.status, code) && counted {
		x.Trail.Count(x.auditLine(operation, x.key), x.status, code)
	}
}

// settleAudit is finishAudit for one object of a DeleteObjects.
func (x *exchange) settleAudit(key string, err error) {
	if name := x.bucket + "/" + key; err == nil {
		x.audit.Settle(name, http.StatusOK, "")
	} else if p := problemOf(err); !x.audit.Settle(name, p.Status, p.Code) && audit.IsRefusal(p.Status) {
		x.Trail.Count(x.auditLine("delete_many", key), p.Status, p.Code)
	}
}
