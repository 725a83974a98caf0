package s3api

import (
	"cmp"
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
	if x.audit == nil && !counted {
		return
	}
	code := ""
	if err != nil {
		code = problemOf(err).Code
	}
	if !x.audit.Finish(x.ctx, x.status, code) && counted {
		x.Trail.Count(x.refusedLine(operation), x.status, code)
	}
}

// refusedLine has all the names that a request gives.
func (x *exchange) refusedLine(operation string) audit.Line {
	line := x.auditLine(operation, cmp.Or(x.key, x.query.Get("prefix")))
	if source, err := x.renameSource(); err == nil && x.has("X-Amz-Rename-Source") {
		line.Name, line.Destination = audit.Shorten(source), line.Name
	} else if source, err := x.copySource(); err == nil {
		line.Source = audit.Shorten(source)
	}
	return line
}

// settleAudit is finishAudit for one object of a DeleteObjects.
func (x *exchange) settleAudit(item int, key string, err error) {
	if err == nil {
		x.audit.Settle(item, http.StatusOK, "")
	} else if p := problemOf(err); !x.audit.Settle(item, p.Status, p.Code) && audit.IsRefusal(p.Status) {
		x.Trail.Count(x.auditLine("delete_many", key), p.Status, p.Code)
	}
}
