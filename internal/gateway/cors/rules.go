package cors

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
)

// MaxRulesBytes bounds a bucket's rules, which each request from a page is compared with. It is S3's bound, as is maxRules.
const MaxRulesBytes, maxRules = 64 << 10, 100

// maxAskedHeaders bounds the work that a preflight, which needs no key, can cause.
const maxAskedHeaders = 100

// allMethods are those of both APIs.
var allMethods = []string{"GET", "HEAD", "PUT", "POST", "PATCH", "DELETE"}

// CheckRules returns a files.ErrInvalid for a change whose rules no bucket can have.
func CheckRules(change *entry.BucketSettings) error {
	switch rules := change.CorsRules; {
	case rules != nil && change.CorsOrigins == nil:
		return fmt.Errorf("%w: cors_rules limit the cors_origins that they come with: give both", files.ErrInvalid)
	case len(rules) > maxRules || (&entry.BucketSettings{CorsRules: rules}).SizeVT() > MaxRulesBytes:
		return fmt.Errorf("%w: a bucket has at most %d CORS rules, of %d bytes", files.ErrInvalid, maxRules, MaxRulesBytes)
	}
	for i, rule := range change.CorsRules {
		if _, err := CleanOrigins(rule.GetOrigins()); err != nil {
			return err
		}
		var flaw string
		switch {
		case len(rule.GetOrigins()) == 0 || len(rule.Methods) == 0:
			flaw = "it needs an origin and a method"
		case slices.ContainsFunc(rule.Methods, func(method string) bool { return !slices.Contains(allMethods, method) }):
			flaw = "a method is one of " + strings.Join(allMethods, ", ")
		case slices.ContainsFunc(rule.Headers, func(header string) bool { return strings.Count(header, "*") > 1 }):
			flaw = "a header has at most one wildcard"
		default:
			continue
		}
		return fmt.Errorf("%w: CORS rule %d: %s", files.ErrInvalid, i+1, flaw)
	}
	return nil
}

// Rules returns the bucket's rules that are in force, and those of its origins that none of them names. These may send anything.
func Rules(settings *entry.BucketSettings) (rules []*entry.CorsRule, unlimited []string) {
	origins := settings.GetCorsOrigins().GetItems()
	if len(settings.GetCorsRules()) == 0 {
		return nil, origins
	}
	named := map[string]bool{}
	for _, rule := range settings.CorsRules {
		rule = rule.CloneVT()
		rule.Origins = slices.DeleteFunc(rule.Origins, func(typed string) bool {
			named[cleanOrigin(typed)] = true
			return !slices.Contains(origins, cleanOrigin(typed))
		})
		if len(rule.Origins) > 0 {
			rules = append(rules, rule)
		}
	}
	return rules, slices.DeleteFunc(slices.Clone(origins), func(origin string) bool { return named[origin] })
}

// ruleFor returns the first rule that allows a request, or the one that a preflight asks about. It returns nil if none does.
func ruleFor(settings *entry.BucketSettings, r *http.Request) *entry.CorsRule {
	origin, method, headers := r.Header.Get("Origin"), r.Method, []string(nil)
	if IsPreflight(r) {
		method = r.Header.Get("Access-Control-Request-Method")
		headers = strings.FieldsFunc(strings.Join(r.Header["Access-Control-Request-Headers"], ","), func(c rune) bool { return c == ',' || c == ' ' })
	}
	if origin == "" || len(headers) > maxAskedHeaders && len(settings.GetCorsRules()) > 0 {
		return nil
	}
	isOrigin := func(pattern string) bool { return matches(cleanOrigin(pattern), origin) }
	rules, unlimited := Rules(settings)
	for _, rule := range rules {
		isForbidden := func(header string) bool {
			return !slices.ContainsFunc(rule.Headers, func(pattern string) bool { return matches(strings.ToLower(pattern), strings.ToLower(header)) })
		}
		if slices.ContainsFunc(rule.Origins, isOrigin) && slices.Contains(rule.Methods, method) && !slices.ContainsFunc(headers, isForbidden) {
			return rule
		}
	}
	if slices.ContainsFunc(unlimited, isOrigin) {
		return &entry.CorsRule{Origins: unlimited, Methods: allMethods}
	}
	return nil
}
