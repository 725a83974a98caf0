package s3api

import (
	"net/http"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/cors"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
)

// S3's CORS rules are the bucket's cors_rules, and their origins its cors_origins.

type corsConfiguration struct {
	CORSRule []corsRule
	Unknown  unknown `xml:",any"`
}

type corsRule struct {
	ID                                                        string `xml:",omitempty"`
	AllowedHeader, AllowedMethod, AllowedOrigin, ExposeHeader []string
	MaxAgeSeconds                                             *uint32
	Unknown                                                   unknown `xml:",any"`
}

func (x *exchange) putCORS() error {
	var configuration corsConfiguration
	if err := x.readDocument(&configuration); err != nil {
		return err
	}
	if err := configuration.Unknown.refuse(); err != nil {
		return err
	}
	var origins []string
	var rules []*entry.CorsRule
	for _, rule := range configuration.CORSRule {
		if err := rule.Unknown.refuse(); err != nil {
			return err
		}
		if rule.AllowedOrigin == nil || rule.AllowedMethod == nil {
			return malformedXML("a CORSRule needs an AllowedOrigin and an AllowedMethod")
		}
		origins = append(origins, rule.AllowedOrigin...)
		rules = append(rules, &entry.CorsRule{
			Id: rule.ID, Origins: rule.AllowedOrigin, Methods: rule.AllowedMethod,
			Headers: rule.AllowedHeader, ExposeHeaders: rule.ExposeHeader, MaxAgeSeconds: rule.MaxAgeSeconds,
		})
	}
	if len(rules) == 1 && rules[0].EqualVT(unlimitedRule(origins)) { // It was read, and is put back.
		if clean, _ := cors.CleanOrigins(origins); slices.Equal(clean, origins) {
			rules = nil
		}
	}
	return x.setCORS(origins, rules)
}

func (x *exchange) deleteCORS() error {
	err := x.setCORS(nil, nil)
	if err == nil {
		x.answer(http.StatusNoContent)
	}
	return err
}

func (x *exchange) setCORS(typed []string, rules []*entry.CorsRule) error {
	origins, err := cors.CleanOrigins(typed)
	if err != nil {
		return err
	}
	change := &entry.BucketSettings{CorsOrigins: &entry.Texts{Items: origins}, CorsRules: rules, DropsCorsRules: len(rules) == 0}
	if err := cors.CheckRules(change); err != nil {
		return err
	}
	return x.changeSettings(change)
}

// unlimitedRule is how S3 says that some origins may send anything.
func unlimitedRule(origins []string) *entry.CorsRule {
	return &entry.CorsRule{
		Origins: origins, Methods: []string{"GET", "HEAD", "PUT", "POST", "DELETE"},
		Headers: []string{"*"}, ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: new(uint32(cors.MaxAgeSeconds)),
	}
}

func (x *exchange) getCORS() error {
	_, settings, err := x.Buckets.Describe(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, buckets.SettingsBytes(settings)); err != nil {
		return err
	}
	rules, unlimited := cors.Rules(settings)
	if len(unlimited) > 0 {
		rules = append(rules, unlimitedRule(unlimited))
	}
	if len(rules) == 0 {
		return problem.New(http.StatusNotFound, "NoSuchCORSConfiguration", "the bucket has no CORS origins")
	}
	var configuration corsConfiguration
	for _, rule := range rules {
		configuration.CORSRule = append(configuration.CORSRule, corsRule{
			ID: rule.Id, AllowedOrigin: rule.Origins, AllowedMethod: rule.Methods,
			AllowedHeader: rule.Headers, ExposeHeader: rule.ExposeHeaders, MaxAgeSeconds: rule.MaxAgeSeconds,
		})
	}
	return x.answerDocument("CORSConfiguration", configuration)
}
