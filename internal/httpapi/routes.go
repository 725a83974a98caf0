package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/problem"
)

// fileRoute is a method and a query parameter that together ask for an operation.
type fileRoute struct {
	method, parameter string
	// options are the other parameters that it takes.
	options []string
	// right is what it takes in the file's bucket.
	right keyring.Right
	operation
}

var fileRoutes = []fileRoute{
	{http.MethodPost, "append", nil, keyring.Append, operation{"append", (*exchange).append}},
	{http.MethodPut, "", nil, keyring.Write, operation{"put", (*exchange).put}},
	{http.MethodPatch, "offset", nil, keyring.Write, operation{"overwrite", (*exchange).overwrite}},
	{http.MethodPost, "truncate", nil, keyring.Write, operation{"truncate", (*exchange).truncate}},
	{http.MethodDelete, "", nil, keyring.Write, operation{"delete", (*exchange).delete}},
	{http.MethodPost, "expiry", nil, keyring.Write, operation{"expiry", (*exchange).setExpiry}},
	{http.MethodPost, "tier", nil, keyring.Write, operation{"tier", (*exchange).setTier}},
	{http.MethodPost, "link", nil, keyring.Write, operation{"link", (*exchange).link}},
	{http.MethodPost, "rename", nil, keyring.Write, operation{"rename", (*exchange).rename}},
	{http.MethodPost, "repack", nil, keyring.Write, operation{"repack", (*exchange).repack}},
	{http.MethodGet, "", nil, keyring.Read, operation{"get", (*exchange).get}},
	{http.MethodHead, "", nil, keyring.Read, operation{"head", (*exchange).head}},
	{http.MethodGet, "follow", []string{"from"}, keyring.Read, operation{"follow", (*exchange).follow}},
	{http.MethodGet, "layout", nil, keyring.Read, operation{"layout", (*exchange).layout}},
	{http.MethodGet, "list", []string{"prefix", "after", "limit"}, keyring.Read, operation{"list", (*exchange).list}},
}

// routeFile ignores no parameter: a misspelt ?append must not become something else.
func (x *exchange) routeFile() (operation, error) {
	for _, route := range fileRoutes {
		if route.method == x.r.Method && x.asksFor(route) {
			return route.operation, x.caller.Allow(route.right, entry.BucketOf(x.name))
		}
	}
	if !slices.ContainsFunc(fileRoutes, func(route fileRoute) bool { return route.method == x.r.Method }) {
		return operation{}, problem.New(http.StatusMethodNotAllowed, "bad_request", "files do not take %s", x.r.Method)
	}
	return operation{}, invalid("%s ?%s asks for nothing that a file does", x.r.Method, x.r.URL.RawQuery)
}

func (x *exchange) asksFor(route fileRoute) bool {
	for parameter, values := range x.query {
		if len(values) > 1 || parameter != route.parameter && !slices.Contains(route.options, parameter) {
			return false
		}
	}
	return route.parameter == "" || x.query.Has(route.parameter)
}

var batchOperation = operation{"batch", (*exchange).batch}

func (x *exchange) routeBatch() (operation, error) {
	switch {
	case x.r.Method != http.MethodPost:
		return operation{}, problem.New(http.StatusMethodNotAllowed, "bad_request", "a batch is sent with POST")
	case len(x.query) > 0:
		return operation{}, invalid("a batch takes no parameters")
	}
	return batchOperation, x.caller.AllowSomewhere(keyring.Append)
}

// clusterRoute is a request that is not about a file. A path that ends in a slash
// is followed by a name.
type clusterRoute struct {
	method, path string
	operation
}

// bucketsPath is for the admin of the bucket. All other paths are for the admin of the cluster.
const bucketsPath = "/v1/buckets/"

var clusterRoutes = []clusterRoute{
	{http.MethodPut, bucketsPath, operation{"create_bucket", (*exchange).putBucket}},
	{http.MethodGet, bucketsPath, operation{"get_bucket", (*exchange).getBucket}},
	{http.MethodGet, "/v1/status", operation{"status", (*exchange).status}},
	{http.MethodPost, "/v1/fsck", operation{"fsck", (*exchange).fsck}},
	{http.MethodPost, "/v1/repack/pause", operation{"pause", (*exchange).pauseRepacking}},
	{http.MethodPost, "/v1/repack/resume", operation{"resume", (*exchange).resumeRepacking}},
	{http.MethodPost, "/v1/keys", operation{"create_key", (*exchange).createKey}},
	{http.MethodGet, "/v1/keys", operation{"list_keys", (*exchange).listKeys}},
	{http.MethodDelete, "/v1/keys/", operation{"revoke_key", (*exchange).revokeKey}},
	{http.MethodGet, "/v1/nodes", operation{"list_nodes", (*exchange).listNodes}},
	{http.MethodPost, "/v1/nodes/", operation{"change_node", (*exchange).changeNode}},
	{http.MethodDelete, "/v1/nodes/", operation{"remove_node", (*exchange).removeNode}},
	{http.MethodPut, "/v1/replicas", operation{"set_replicas", (*exchange).setReplicas}},
}

func (x *exchange) routeCluster() (operation, error) {
	for _, route := range clusterRoutes {
		name, found := strings.CutPrefix(x.r.URL.Path, route.path)
		if !found || route.method != x.r.Method || name != "" && !strings.HasSuffix(route.path, "/") {
			continue
		}
		if x.name = name; route.path == bucketsPath {
			return route.operation, x.caller.Allow(keyring.Admin, name)
		}
		return route.operation, x.caller.AllowCluster()
	}
	return operation{}, problem.New(http.StatusNotFound, "not_found", "there is no %s %s", x.r.Method, x.r.URL.Path)
}
