package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/cors"
)

// s3SettingsJSON has the settings that come from S3. The JSON names of the first two are those of their messages' fields.
type s3SettingsJSON struct {
	PublicAccessBlock *entry.PublicAccessBlock `json:"public_access_block,omitempty"`
	CORSRules         corsRuleList             `json:"cors_rules,omitempty"`
	S3Documents       documentSet              `json:"s3_documents,omitempty"`
}

type corsRuleList []*entry.CorsRule

// UnmarshalJSON bounds the text, which takes far more memory once it is decoded.
func (l *corsRuleList) UnmarshalJSON(text []byte) error {
	if len(text) > 2*cors.MaxRulesBytes {
		return fmt.Errorf("cors_rules has at most %d bytes", cors.MaxRulesBytes)
	}
	return decodeStrictly(text, (*[]*entry.CorsRule)(l))
}

type documentSet map[string]string

// UnmarshalJSON takes only the names that a bucket can have, so that the rest of the decoding meets no long object.
func (d *documentSet) UnmarshalJSON(text []byte) error {
	if bytes.Count(text, []byte(`"`)) > entry.MaxSettingsBytes/8 {
		return errors.New("s3_documents is too long")
	}
	if err := json.Unmarshal(text, (*map[string]string)(d)); err != nil {
		return err
	}
	for name := range *d {
		if !slices.Contains(buckets.S3Documents, name) {
			return fmt.Errorf("s3_documents has no %.80q", name)
		}
	}
	return nil
}

func (s s3SettingsJSON) addTo(changes *entry.BucketSettings) {
	changes.PublicAccessBlock, changes.CorsRules = s.PublicAccessBlock, s.CORSRules
	changes.DropsCorsRules = s.CORSRules != nil && len(s.CORSRules) == 0
	if s.S3Documents != nil { // Like any setting, they are replaced as a whole.
		for _, name := range buckets.S3Documents {
			changes.S3Documents = append(changes.S3Documents, &entry.Field{Name: name, Value: s.S3Documents[name]})
		}
	}
}

func describeS3Settings(settings *entry.BucketSettings) s3SettingsJSON {
	s := s3SettingsJSON{CORSRules: settings.GetCorsRules(), S3Documents: documentSet{}}
	if block := settings.GetPublicAccessBlock(); block.SizeVT() > 0 {
		s.PublicAccessBlock = block
	}
	for _, document := range settings.GetS3Documents() {
		s.S3Documents[document.Name] = document.Value
	}
	return s
}
