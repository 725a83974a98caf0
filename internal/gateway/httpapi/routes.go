package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// route is one thing that can be asked of a path, by a method and perhaps a parameter.
type route struct {
	name              string
	method, parameter string
	// options are the other parameters that it takes.
	options []string
	allow   func(caller *keyring.Key, name string) error
	serve   func(*exchange) error
}

// routes has those of each path. A path that ends in a slash is followed by a name.
var routes = map[string][]route{
	filesPath: {
		{"append", "POST", "append", []string{"first-name"}, needs(keyring.Append), (*exchange).append},
		{"append_stream", "POST", "append", []string{"stream"}, needs(keyring.Append), (*exchange).appendStream},
		{"put", "PUT", "", nil, needs(keyring.Create), (*exchange).put},
		{"overwrite", "PATCH", "offset", nil, needs(keyring.Write), (*exchange).overwrite},
		{"truncate", "POST", "truncate", nil, needs(keyring.Write), (*exchange).truncate},
		{"delete", "DELETE", "", nil, needs(keyring.Write), (*exchange).delete},
		{"expiry", "POST", "expiry", nil, needs(keyring.Write), (*exchange).setExpiry},
		{"mtime", "POST", "mtime", nil, needs(keyring.Write), (*exchange).setMtime},
		{"tier", "POST", "tier", nil, needs(keyring.Write), (*exchange).setTier},
		{"link", "POST", "link", nil, needs(keyring.Write), (*exchange).link},
		{"rename", "POST", "rename", nil, needs(keyring.Write), (*exchange).rename},
		{"import", "PUT", "import", nil, runsTheCluster, (*exchange).importFile},
		{"import_written", "POST", "import", nil, runsTheCluster, (*exchange).importWritten},
		{"import_link", "POST", "import-link", nil, runsTheCluster, (*exchange).importLink},
		{"import_link", "POST", "import-link", []string{"named", "ruling"}, runsTheCluster, (*exchange).importLink},
		{"import_rename", "POST", "import-rename", nil, runsTheCluster, (*exchange).importRename},
		{"import_range", "PATCH", "import-offset", nil, runsTheCluster, (*exchange).importRange},
		{"import_range", "PATCH", "import-offset", []string{"lost"}, runsTheCluster, (*exchange).importRange},
		{"repack", "POST", "repack", nil, needs(keyring.Write), whileAwaited((*exchange).repack)},
		{"get", "GET", "", nil, readsTheFile, (*exchange).get},
		{"head", "HEAD", "", nil, readsTheFile, (*exchange).head},
		{"get", "GET", "download", nil, readsTheFile, (*exchange).get},
		{"head", "HEAD", "download", nil, readsTheFile, (*exchange).head},
		{"get", "GET", "", []string{"since", "until"}, readsTheFile, (*exchange).getPeriod},
		{"head", "HEAD", "", []string{"since", "until"}, readsTheFile, (*exchange).headPeriod},
		{"follow", "GET", "follow", []string{"since"}, readsTheFile, whileAwaited((*exchange).follow)},
		{"follow", "GET", "follow", []string{"from"}, readsTheFile, whileAwaited((*exchange).follow)},
		{"verify_audit", "GET", "verify-audit", nil, needs(keyring.Read), whileAwaited((*exchange).verifyAudit)},
		{"layout", "GET", "layout", nil, needs(keyring.Read), (*exchange).layout},
		{"list", "GET", "list", []string{"prefix", "delimiter", "after", "limit"}, needsWithin(keyring.Read), (*exchange).list},
		{"list", "GET", "list", []string{"prefix", "file"}, needsWithin(keyring.Read), (*exchange).listByID},
		{"prefix_changes", "GET", "changes", []string{"prefix", "after"}, needsWithin(keyring.Read), (*exchange).prefixChanges},
		{"search", "GET", "grep", []string{"prefix", "file", "since", "until", "limit", "limit-per-file", "after", "checkpoints", "unbroken", "invert", "context-before", "context-after", "field", "by", "order"}, needsWithin(keyring.Read), whileAwaited((*exchange).search)},
	},
	"/v1/trash/": {
		{"list_trash", "GET", "", []string{"prefix", "after", "limit"}, needsWithin(keyring.Read), (*exchange).listTrash},
		{"undelete", "POST", "restore", nil, needs(keyring.Admin), (*exchange).undelete},
		{"purge", "DELETE", "", nil, needs(keyring.Admin), (*exchange).purge},
	},
	"/v1/shares/": {
		{"share", "POST", "", []string{"seconds"}, readsTheFile, (*exchange).sharePrefix},
		{"share_file", "POST", "file", []string{"seconds"}, readsTheFile, (*exchange).shareFile},
	},
	"/v1/appends": {{"batch", "POST", "", nil, appendsSomewhere, (*exchange).batch}},
	"/v1/cells":   {{"cells", "GET", "", nil, appendsSomewhere, (*exchange).cells}},
	"/v1/backups/": {
		{"report_backup", "PUT", "", nil, runsTheCluster, (*exchange).reportBackup},
		{"forget_backup", "DELETE", "", nil, runsTheCluster, (*exchange).forgetBackup},
	},
	"/v1/imports": {{"import_batch", "POST", "", nil, runsTheCluster, (*exchange).importBatch}},
	"/v1/exports": {{"export", "POST", "", nil, runsTheCluster, whileAwaited((*exchange).export)}},
	"/v1/changes": {
		{"changes", "POST", "", nil, runsTheCluster, (*exchange).changedFiles},
		{"changes", "POST", "takeovers", nil, runsTheCluster, (*exchange).takeovers},
		{"changes", "POST", "cursor", nil, runsTheCluster, (*exchange).changesCursor},
	},
	"/v1/census": {
		{"census", "GET", "", []string{"after"}, runsTheCluster, (*exchange).census},
		{"census", "GET", "cluster", nil, runsTheCluster, (*exchange).clusterID},
	},
	"/v1/access":  {{"access", "GET", "", nil, readsSomewhere, (*exchange).describeAccess}},
	"/v1/buckets": {{"list_buckets", "GET", "", nil, runsTheCluster, (*exchange).listBuckets}},
	"/v1/buckets/": {
		{"create_bucket", "PUT", "", nil, runsTheBucket, (*exchange).putBucket},
		{"get_bucket", "GET", "", nil, runsTheBucket, (*exchange).getBucket},
		{"bucket_room", "GET", "room", nil, needsWithin(keyring.Write), (*exchange).describeRoom},
		{"head_bucket", "HEAD", "", nil, (*keyring.Key).AllowAnything, (*exchange).headBucket},
	},
	"/v1/status":        {{"status", "GET", "", nil, runsTheCluster, (*exchange).status}},
	"/v1/fsck":          {{"fsck", "POST", "", []string{"after"}, runsTheCluster, whileAwaited((*exchange).fsck)}},
	"/v1/repack/pause":  {{"pause", "POST", "", nil, runsTheCluster, once((*exchange).pauseRepacking)}},
	"/v1/repack/resume": {{"resume", "POST", "", nil, runsTheCluster, once((*exchange).resumeRepacking)}},
	"/v1/reclaim": {
		{"reclaim", "POST", "", nil, runsTheCluster, (*exchange).reclaim},
		{"reclaiming", "GET", "", nil, runsTheCluster, whileAwaited((*exchange).reclaiming)},
	},
	"/v1/recover": {
		{"recover", "POST", "accept-loss", []string{"confirm-removal", "deny-removal"}, runsTheCluster, (*exchange).acceptLoss},
		{"lost_names", "POST", "lost-names", nil, runsTheCluster, whileAwaited((*exchange).linkLostNames)},
	},
	"/v1/audit": {
		{"get_audit", "GET", "", nil, runsTheCluster, (*exchange).getAudit},
		{"start_audit", "PUT", "", nil, runsTheCluster, once((*exchange).startAudit)},
		{"stop_audit", "DELETE", "", nil, runsTheCluster, once((*exchange).stopAudit)},
	},
	"/v1/keys": {
		{"create_key", "POST", "", nil, runsTheCluster, (*exchange).createKey},
		{"list_keys", "GET", "", nil, runsTheCluster, (*exchange).listKeys},
	},
	"/v1/keys/": {{"revoke_key", "DELETE", "", nil, runsTheCluster, (*exchange).revokeKey}},
	"/v1/rotations": {
		{"list_versions", "GET", "", nil, runsTheCluster, (*exchange).listVersions},
		{"sync_rotations", "POST", "sync", nil, runsTheCluster, (*exchange).syncRotations},
		{"sync_rotations", "POST", "confirm", nil, runsTheCluster, (*exchange).confirmRotations},
	},
	"/v1/rotations/": {
		{"begin_rotation", "POST", "begin", nil, runsTheCluster, once((*exchange).beginRotation)},
		{"finish_rotation", "POST", "finish", nil, runsTheCluster, once((*exchange).finishRotation)},
	},
	"/v1/records": {{"records", "GET", "", nil, isTheAuthority, (*exchange).records}},
	"/v1/nodes":   {{"list_nodes", "GET", "", nil, runsTheCluster, (*exchange).listNodes}},
	"/v1/nodes/": {
		{"change_node", "POST", "drain", nil, runsTheCluster, once((*exchange).drainNode)},
		{"change_node", "POST", "undrain", nil, runsTheCluster, once((*exchange).undrainNode)},
		{"remove_node", "POST", "revoke", nil, runsTheCluster, once((*exchange).revokeIdentity)},
		{"remove_node", "DELETE", "accept-loss", nil, runsTheCluster, once((*exchange).removeNodeAcceptingLoss)},
		{"remove_node", "DELETE", "", nil, runsTheCluster, once((*exchange).removeNode)},
	},
	"/v1/zones": {
		{"set_zones", "PUT", "", nil, runsTheCluster, once((*exchange).setZones)},
		{"set_zones", "DELETE", "", nil, runsTheCluster, once((*exchange).clearZones)},
	},
	"/v1/zones/":   {{"give_up_zone", "POST", "lost", nil, runsTheCluster, once((*exchange).giveUpZone)}},
	"/v1/upgrade":  {{"finish_upgrade", "POST", "finish", nil, runsTheCluster, (*exchange).finishUpgrade}},
	"/v1/replicas": {{"set_replicas", "PUT", "count", nil, runsTheCluster, once((*exchange).setReplicas)}},
}

// whileAwaited marks the few routes that end when their client hangs up. They may
// take hours without a byte to send, and change no file's content.
func whileAwaited(serve func(*exchange) error) func(*exchange) error {
	return func(x *exchange) error {
		x.ctx = httpserver.UntilHangUp(x.ctx, x.r)
		return serve(x)
	}
}

// once marks the operator's commands, which take an idempotency key.
func once(serve func(*exchange) error) func(*exchange) error {
	return func(x *exchange) error {
		key, _ := x.header(keyHeader)
		x.ctx = keyring.WithIdempotencyKey(x.ctx, key)
		return serve(x)
	}
}

func needs(right keyring.Right) func(*keyring.Key, string) error {
	return func(caller *keyring.Key, name string) error { return caller.Allow(right, name) }
}

// needsWithin is for a request that names its files or its prefix outside the path. The files service judges those.
func needsWithin(right keyring.Right) func(*keyring.Key, string) error {
	return func(caller *keyring.Key, name string) error { return caller.AllowWithin(right, entry.BucketOf(name)) }
}

func readsTheFile(caller *keyring.Key, name string) error {
	return caller.AllowFile(keyring.Read, name)
}

func appendsSomewhere(caller *keyring.Key, _ string) error {
	return caller.AllowSomewhere(keyring.Append)
}

func runsTheBucket(caller *keyring.Key, name string) error { return caller.Allow(keyring.Admin, name) }
func isTheAuthority(caller *keyring.Key, _ string) error   { return caller.AllowAuthority() }
func runsTheCluster(caller *keyring.Key, _ string) error   { return caller.AllowCluster() }

// findRoute ignores no parameter: a misspelt ?append must not become something else,
// nor a ?dry-run the real thing.
func (x *exchange) findRoute() (*route, error) {
	var offered []route
	offered, x.name = routesOf(x.r.URL.Path)
	for i := range offered {
		if r := &offered[i]; r.method == x.r.Method && x.asksFor(r) {
			return r, nil
		}
	}
	var methods []string
	for _, r := range offered {
		methods = append(methods, r.method)
	}
	switch {
	case offered == nil:
		return nil, problem.New(http.StatusNotFound, "not_found", "there is no %s", x.r.URL.Path)
	case slices.Contains(methods, x.r.Method):
		return nil, invalid("%s ?%s has a parameter too many or too few", x.r.Method, x.r.URL.RawQuery)
	}
	slices.Sort(methods)
	allowed := strings.Join(slices.Compact(methods), ", ")
	x.w.Header().Set("Allow", allowed)
	return nil, problem.New(http.StatusMethodNotAllowed, "bad_request", "this takes %s, not %s", allowed, x.r.Method)
}

func routesOf(path string) (offered []route, name string) {
	if isIngest(path) {
		return ingestRoutesOf(path)
	}
	if _, name, isShared := cutSharedPath(path); isShared {
		return routes[filesPath], name
	}
	_, name, _ = strings.Cut(strings.TrimPrefix(path, "/v1/"), "/")
	if offered = routes[path[:len(path)-len(name)]]; offered != nil {
		return offered, name
	}
	return routes[path], ""
}

func (x *exchange) asksFor(r *route) bool {
	for parameter, values := range x.query {
		if len(values) > 1 && parameter != "field" || parameter == "" || parameter != r.parameter && !slices.Contains(r.options, parameter) {
			return false
		}
	}
	return r.parameter == "" || x.query.Has(r.parameter)
}
