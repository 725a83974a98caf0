package s3api

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
)

// checkShape refuses a document of which encoding/xml would silently drop a piece: an attribute, text where
// elements belong, an element where text belongs, the first of two elements of one name, or a second root.
// What is left may mean something else. A filter without its prefix, for example, covers the whole bucket.
func checkShape(text []byte, into reflect.Type) error {
	decoder, roots := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))), 0
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return malformedXML("the body cannot be read: %v", err)
		}
		start, begins := token.(xml.StartElement)
		if isText(token) || begins && roots > 0 {
			return malformedXML("the body must be one element")
		}
		if begins {
			if err := checkElement(decoder, start, into); err != nil {
				return err
			}
			roots++
		}
	}
}

// checkElement reads an element to its end. It goes no deeper than the type that the element is decoded into.
func checkElement(decoder *xml.Decoder, start xml.StartElement, into reflect.Type) error {
	name := start.Name.Local
	saysMore := func(a xml.Attr) bool { // A grantee's type only repeats which element it has.
		return a.Name.Local != "xmlns" && a.Name.Space != "xmlns" && (name != "Grantee" || a.Name.Local != "type")
	}
	if slices.ContainsFunc(start.Attr, saysMore) {
		return malformedXML("%.80s takes no attribute", name)
	}
	for into.Kind() == reflect.Pointer || into.Kind() == reflect.Slice {
		into = into.Elem()
	}
	if into == reflect.TypeFor[element]() {
		into = reflect.TypeFor[string]()
	}
	var seen []string
	for hasText := false; ; {
		token, err := decoder.Token()
		if err != nil {
			return malformedXML("the body cannot be read: %v", err)
		}
		if hasText = hasText || isText(token); hasText && into.Kind() == reflect.Struct {
			return malformedXML("%.80s takes elements, not text", name)
		}
		switch token := token.(type) {
		case xml.EndElement:
			if !hasText && into.Kind() != reflect.Struct && into.Kind() != reflect.String {
				return malformedXML("%.80s is empty", name) // It would pass for zero.
			}
			return nil
		case xml.StartElement:
			child := token.Name.Local
			switch childType := typeOfChild(into, child); {
			case childType == nil:
				err = malformedXML("%.80s takes no element %.80s", name, child)
			case childType == reflect.TypeFor[unknown]():
				err = decoder.Skip() // The caller refuses it, and knows how.
			case childType.Kind() == reflect.Slice:
				err = checkElement(decoder, token, childType)
			case slices.Contains(seen, child):
				err = malformedXML("%.80s has %s twice", name, child)
			default:
				seen, err = append(seen, child), checkElement(decoder, token, childType)
			}
			if err != nil {
				return err
			}
		}
	}
}

func isText(token xml.Token) bool {
	text, ok := token.(xml.CharData)
	return ok && len(bytes.TrimSpace(text)) > 0
}

// typeOfChild returns the type of the field that takes an element, or nil if none does.
func typeOfChild(parent reflect.Type, name string) (child reflect.Type) {
	if parent.Kind() != reflect.Struct {
		return nil
	}
	for field := range parent.Fields() {
		if strings.HasSuffix(field.Tag.Get("xml"), ",any") {
			child = field.Type
		} else if field.Name == name && field.IsExported() {
			return field.Type
		}
	}
	return child
}
