package s3api

import (
	"net"
	"net/url"
	"slices"
	"strings"
)

// Hosts are the host names under which clients reach a gateway, in lower case.
type Hosts struct {
	// Domain may be empty. Under BUCKET.Domain, the path is only the key.
	Domain string
	// Names, like the domain itself, take the bucket from the path.
	Names []string
}

// locate returns the bucket and the key that a request is about. Either may be empty.
//
// A client that is given the endpoint example.com may ask web.example.com for /logs/x.
// Taking that for the bucket logs would destroy a file that the client never named. So
// a path begins with a bucket only under a host name that cannot have one in it.
func (h Hosts) locate(hostAndPort, path string) (bucket, key string, err error) {
	host := strings.TrimSuffix((&url.URL{Host: hostAndPort}).Hostname(), ".")
	name, path := strings.ToLower(host), strings.TrimPrefix(path, "/")
	switch {
	case !strings.Contains(name, ".") || net.ParseIP(name) != nil || name == h.Domain || slices.Contains(h.Names, name):
		bucket, key, _ = strings.Cut(path, "/")
		return bucket, key, nil
	case h.Domain != "" && strings.HasSuffix(name, "."+h.Domain):
		return host[:len(host)-len(h.Domain)-1], path, nil // The case of a bucket's name counts.
	}
	return "", "", badRequest("InvalidURI", "the gateway does not know the host name %.255q, so it cannot tell which bucket is meant. "+
		"If the name begins with a bucket, have the client use path style, or give the cluster an s3_domain. "+
		"If it is another name for the gateway, add it to the cluster's aliases", host)
}
