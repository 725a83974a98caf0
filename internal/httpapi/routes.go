package httpapi

import (
	"net/http"
	"slices"
	"strings"
)

// fileRoute is a method and a query parameter that together ask for an operation.
type fileRoute struct {
	method, parameter string
	// options are the other parameters that it takes.
	options []string
	operation
}

var fileRoutes = []fileRoute{
	{http.MethodPost, "append", nil, operation{"append", (*exchange).append}},
	{http.MethodPut, "", nil, operation{"put", (*exchange).put}},
	{http.MethodPatch, "offset", nil, operation{"overwrite", (*exchange).overwrite}},
	{http.MethodPost, "truncate", nil, operation{"truncate", (*exchange).truncate}},
	{http.MethodDelete, "", nil, operation{"delete", (*exchange).delete}},
	{http.MethodPost, "expiry", nil, operation{"expiry", (*exchange).setExpiry}},
	{http.MethodPost, "tier", nil, operation{"tier", (*exchange).setTier}},
	{http.MethodPost, "link", nil, operation{"link", (*exchange).link}},
	{http.MethodPost, "rename", nil, operation{"rename", (*exchange).rename}},
	{http.MethodPost, "repack", nil, operation{"repack", (*exchange).repack}},
	{http.MethodGet, "", nil, operation{"get", (*exchange).get}},
	{http.MethodHead, "", nil, operation{"head", (*exchange).head}},
	{http.MethodGet, "follow", []string{"from"}, operation{"follow", (*exchange).follow}},
	{http.MethodGet, "layout", nil, operation{"layout", (*exchange).layout}},
	{http.MethodGet, "list", []string{"prefix", "after", "limit"}, operation{"list", (*exchange).list}},
}

// routeFile ignores no parameter: a misspelt ?append must not become something else.
func (x *exchange) routeFile() (operation, error) {
	for _, route := range fileRoutes {
		if route.method == x.r.Method && x.asksFor(route) {
			return route.operation, nil
		}
	}
	if !slices.ContainsFunc(fileRoutes, func(route fileRoute) bool { return route.method == x.r.Method }) {
		return operation{}, &problem{http.StatusMethodNotAllowed, "bad_request", "files do not take " + x.r.Method}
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

func (x *exchange) routeBatch() (operation, error) {
	switch {
	case x.r.Method != http.MethodPost:
		return operation{}, &problem{http.StatusMethodNotAllowed, "bad_request", "a batch is sent with POST"}
	case len(x.query) > 0:
		return operation{}, invalid("a batch takes no parameters")
	}
	return operation{"batch", (*exchange).batch}, nil
}

func (x *exchange) routeCluster() (operation, error) {
	if bucket, ok := strings.CutPrefix(x.r.URL.Path, "/v1/buckets/"); ok {
		switch x.name = bucket; x.r.Method {
		case http.MethodPut:
			return operation{"create_bucket", (*exchange).putBucket}, nil
		case http.MethodGet:
			return operation{"get_bucket", (*exchange).getBucket}, nil
		}
	}
	switch x.r.Method + " " + x.r.URL.Path {
	case "GET /v1/status":
		return operation{"status", (*exchange).status}, nil
	case "POST /v1/fsck":
		return operation{"fsck", (*exchange).fsck}, nil
	case "POST /v1/repack/pause":
		return operation{"pause", func(x *exchange) error { return x.Repacker.SetPaused(x.r.Context(), true) }}, nil
	case "POST /v1/repack/resume":
		return operation{"resume", func(x *exchange) error { return x.Repacker.SetPaused(x.r.Context(), false) }}, nil
	}
	return operation{}, &problem{http.StatusNotFound, "not_found", "there is no " + x.r.Method + " " + x.r.URL.Path}
}

func (x *exchange) status() error {
	return x.answerJSON(http.StatusOK, x.Inspector.Status(x.r.Context()))
}

func (x *exchange) fsck() error {
	result, err := x.Inspector.Fsck(x.r.Context())
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, result)
}
