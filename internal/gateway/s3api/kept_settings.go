package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/problem"
)

// These settings change nothing in Quarry. But tools such as Terraform wait until they read
// back what they have put, so the bucket keeps them among its S3 documents.

// documentChange sets one of them. A nil value removes it.
func documentChange(name string, value any) *entry.Field {
	var text strings.Builder
	if value != nil {
		_ = xml.NewEncoder(&text).EncodeElement(value, xml.StartElement{Name: xml.Name{Local: name}}) // These types can all be encoded.
	}
	return &entry.Field{Name: name, Value: text.String()}
}

func (x *exchange) keep(name string, value any) error {
	return x.changeSettings(&entry.BucketSettings{S3Documents: []*entry.Field{documentChange(name, value)}})
}

// kept returns a document, or the zero value if there is none. The other API can store any text, which counts as none.
func kept[T any](settings *entry.BucketSettings, name string) (document T) {
	if xml.Unmarshal([]byte(settings.S3Document(name)), &document) != nil {
		return *new(T)
	}
	return document
}

// suspension is a feature that can be suspended, but not enabled. It is named by its parameter.
type suspension struct{ parameter, root string }

var (
	versioning   = suspension{buckets.VersioningDocument, "VersioningConfiguration"}
	acceleration = suspension{buckets.AccelerateDocument, "AccelerateConfiguration"}
)

type suspended struct {
	Status, MfaDelete string  `xml:",omitempty"`
	Unknown           unknown `xml:",any"`
}

func (s suspension) put(x *exchange) error {
	var setting suspended
	switch err := x.readDocument(&setting); {
	case err != nil || len(setting.Unknown) > 0:
		return cmp.Or(err, setting.Unknown.refuse())
	case cmp.Or(setting.Status, "Suspended") != "Suspended" || cmp.Or(setting.MfaDelete, "Disabled") != "Disabled":
		return notImplemented("turning this setting on")
	case setting.Status+setting.MfaDelete == "":
		return x.keep(s.parameter, nil)
	}
	return x.keep(s.parameter, setting)
}

func (s suspension) get(x *exchange) error {
	settings, err := x.Buckets.SettingsUnlessCutOff(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	return x.answerDocument(s.root, kept[suspended](settings, s.parameter))
}

const ownershipHeader = "x-amz-object-ownership"

// ownership may be any of S3's, as everything has one owner.
type ownership struct {
	Rule struct{ ObjectOwnership string }
}

func (x *exchange) putOwnership() error {
	var controls ownership
	if err := x.readDocument(&controls); err != nil {
		return err
	}
	if !slices.Contains([]string{"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"}, controls.Rule.ObjectOwnership) {
		return malformedXML("ObjectOwnership is BucketOwnerEnforced, BucketOwnerPreferred or ObjectWriter")
	}
	return x.keep(buckets.OwnershipDocument, controls)
}

func (x *exchange) getOwnership() error {
	settings, err := x.Buckets.SettingsUnlessCutOff(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	controls := kept[ownership](settings, buckets.OwnershipDocument)
	if controls == (ownership{}) {
		return problem.New(http.StatusNotFound, "OwnershipControlsNotFoundError", "the bucket has no ownership controls")
	}
	return x.answerDocument("OwnershipControls", controls)
}

func (x *exchange) deleteOwnership() error {
	err := x.keep(buckets.OwnershipDocument, nil)
	if err == nil {
		x.answer(http.StatusNoContent)
	}
	return err
}
