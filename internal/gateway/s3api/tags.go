package s3api

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	tagsHeader     = "x-amz-tagging"
	tagCountHeader = "x-amz-tagging-count"
)

type tagging struct{ TagSet *tagSet }

type tagSet struct{ Tag []objectTag }

type objectTag struct{ Key, Value string }

func (x *exchange) getTags() error {
	info, err := x.Files.Stat(x.ctx, x.name())
	if err != nil {
		return err
	}
	var set tagSet
	for _, tag := range info.Attributes.GetObjectTags().GetItems() {
		set.Tag = append(set.Tag, objectTag{tag.Name, tag.Value})
	}
	return x.answerDocument("Tagging", tagging{&set})
}

func (x *exchange) putTags() error {
	var document tagging
	if err := x.readDocument(&document); err != nil {
		return err
	} else if document.TagSet == nil {
		return malformedXML("the body needs a TagSet")
	}
	var items []*entry.Field
	for _, tag := range document.TagSet.Tag {
		items = append(items, &entry.Field{Name: tag.Key, Value: tag.Value})
	}
	tags, err := x.admitTags(items)
	if err != nil {
		return err
	}
	return x.setTags(tags)
}

func (x *exchange) deleteTags() error {
	err := x.setTags(nil)
	if err == nil {
		x.answer(http.StatusNoContent)
	}
	return err
}

func (x *exchange) setTags(tags *entry.ObjectTags) error {
	request := x.request(catalog.Verb_VERB_SET_TAGS)
	request.Attributes = &entry.Attributes{ObjectTags: cmp.Or(tags, &entry.ObjectTags{})} // The empty set removes an object's.
	_, err := x.Files.Change(x.ctx, request)
	return err
}

// requestedTags returns those that a request gives the object that it makes, or nil.
func (x *exchange) requestedTags() (*entry.ObjectTags, error) {
	pairs, err := url.ParseQuery(strings.Join(x.r.Header.Values(tagsHeader), "&"))
	if err != nil {
		return nil, badArgument(tagsHeader, x.header(tagsHeader), "%s is written as a URL's query is: %v", tagsHeader, err)
	}
	var items []*entry.Field
	for key, values := range pairs {
		for _, value := range values {
			items = append(items, &entry.Field{Name: key, Value: value})
		}
	}
	return x.admitTags(items)
}

func (x *exchange) admitTags(items []*entry.Field) (*entry.ObjectTags, error) {
	tags, err := entry.NewObjectTags(items)
	if err != nil {
		return nil, badRequest("InvalidTag", "%v", err)
	}
	return tags, nil
}

// replacesTags reports whether a copy is to have the request's tags, and not its source's.
func (x *exchange) replacesTags() bool {
	return strings.EqualFold(x.header("X-Amz-Tagging-Directive"), "REPLACE")
}
