package s3api

import (
	"net/http"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/cors"
	"fernhill.example/quarry/internal/gateway/problem"
)

// S3's CORS rules are the bucket's cors_origins. Only their origins are kept: each may
// send any method and header, since a request's rights come from its signature alone.

type corsConfiguration struct {
	CORSRule []corsRule
	Unknown  unknown `xml:",any"`
}

type corsRule struct {
	ID                                                        string `xml:",omitempty"`
	AllowedHeader, AllowedMethod, AllowedOrigin, ExposeHeader []string
	MaxAgeSeconds                                             int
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
	for _, rule := range configuration.CORSRule {
		if err := rule.Unknown.refuse(); err != nil {
			return err
		}
		if rule.AllowedOrigin == nil || rule.AllowedMethod == nil {
			return malformedXML("a CORSRule needs an AllowedOrigin and an AllowedMethod")
		}
		origins = append(origins, rule.AllowedOrigin...)
	}
	return x.setOrigins(origins)
}

func (x *exchange) deleteCORS() error {
	err := x.setOrigins(nil)
	if err == nil {
		x.answer(http.StatusNoContent)
	}
	return err
}

func (x *exchange) setOrigins(typed []string) error {
	origins, err := cors.CleanOrigins(typed)
	if err != nil {
		return err
	}
	call := x.call()
	call.Settings = &entry.BucketSettings{CorsOrigins: &entry.Texts{Items: origins}}
	return x.Buckets.ChangeSettings(x.ctx, call)
}

func (x *exchange) getCORS() error {
	_, settings, err := x.Buckets.Describe(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	origins := settings.GetCorsOrigins().GetItems()
	if len(origins) == 0 {
		return problem.New(http.StatusNotFound, "NoSuchCORSConfiguration", "the bucket has no CORS origins")
	}
	return x.answerDocument("CORSConfiguration", corsConfiguration{CORSRule: []corsRule{{
		AllowedOrigin: origins, AllowedMethod: []string{"GET", "HEAD", "PUT", "POST", "DELETE"},
		AllowedHeader: []string{"*"}, ExposeHeader: []string{"ETag"}, MaxAgeSeconds: cors.MaxAgeSeconds,
	}}})
}
