package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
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
	tags, err := x.replacingTags(tags)
	switch {
	case err != nil:
	case tags == nil:
		_, err = x.Files.Stat(x.ctx, x.name())
	default:
		request := x.request(catalog.Verb_VERB_SET_TAGS)
		request.Attributes = &entry.Attributes{ObjectTags: tags}
		_, err = x.Files.Change(x.ctx, request)
	}
	return err
}

// replacingTags turns no tags into the empty set, which removes an object's. In a cluster that cannot have any yet, they stay nil.
func (x *exchange) replacingTags(tags *entry.ObjectTags) (*entry.ObjectTags, error) {
	set := cmp.Or(tags, &entry.ObjectTags{})
	err := x.Files.CheckObjectTags(x.ctx, set)
	if tags == nil && errors.Is(err, files.ErrTagsNeedUpgrade) {
		return nil, nil
	}
	return set, err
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
	return tags, x.Files.CheckObjectTags(x.ctx, tags)
}

// replacesTags reports whether a copy is to have the request's tags, and not its source's.
func (x *exchange) replacesTags() bool {
	return strings.EqualFold(x.header("X-Amz-Tagging-Directive"), "REPLACE")
}
