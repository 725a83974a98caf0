package cors

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
)

const (
	anyOrigin                  = "*"
	maxOrigins, maxOriginBytes = 100, 300
)

var wellFormed = regexp.MustCompile(`^[a-z][a-z0-9+.-]*://((\*\.)?[a-z0-9_-]+(\.[a-z0-9_-]+)*|\[[0-9a-f:.]+\])(:[1-9][0-9]{0,4})?$`)

// CleanOrigins spells origins as a browser does, since those are compared letter for letter. It returns a
// files.ErrInvalid for one that no browser would send, and for "null", which any page can pass itself off as.
func CleanOrigins(origins []string) (clean []string, _ error) {
	for _, typed := range origins {
		origin := cleanOrigin(typed)
		if origin != anyOrigin && (len(origin) > maxOriginBytes || !wellFormed.MatchString(origin)) {
			return nil, fmt.Errorf("%w: %.100q is no origin: write https://example.com, http://localhost:3000, https://*.example.com or *, in ASCII and without a path", files.ErrInvalid, typed)
		}
		if !slices.Contains(clean, origin) {
			clean = append(clean, origin)
		}
		if len(clean) > maxOrigins {
			return nil, fmt.Errorf("%w: a bucket has at most %d origins", files.ErrInvalid, maxOrigins)
		}
	}
	return clean, nil
}

func cleanOrigin(typed string) string {
	origin := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(typed)), "/")
	if strings.HasPrefix(origin, "https:") {
		return strings.TrimSuffix(origin, ":443")
	} else if strings.HasPrefix(origin, "http:") {
		return strings.TrimSuffix(origin, ":80")
	}
	return origin
}

func matches(pattern, origin string) bool {
	before, after, wild := strings.Cut(pattern, "*")
	rest, begins := strings.CutPrefix(origin, before)
	return pattern == origin || wild && begins && len(rest) > len(after) && strings.HasSuffix(rest, after)
}
