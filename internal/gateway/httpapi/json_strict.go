package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// decodeStrictly leaves the value as it is if the text is blank. It refuses all that encoding/json would pass
// over or repair, since what is left may mean more: a key without its "buckets" is one for all of them.
func decodeStrictly(text []byte, value any) error {
	if text = bytes.TrimPrefix(text, []byte("\ufeff")); !utf8.Valid(text) {
		return errors.New("it must be text in UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("it must be one JSON value")
	}
	return checkValue(json.NewDecoder(bytes.NewReader(text)), "it")
}

// nullable are the fields in which a null, as most encoders write for one that is not set, can only mean that.
// In any other it may mean "none", where leaving the field out means "all" or "as before".
var nullable = []string{"name", "ttl_seconds", "ttl_anchor", "cold_after_seconds", "abort_after_seconds", "never_expires", "never_cold", "disabled", "existing", "spare"}

// checkValue refuses any other null, and a name that an object has twice in any case. The text has
// been decoded into a struct, which bounds its depth and the names of an object.
func checkValue(decoder *json.Decoder, name string) error {
	first, err := decoder.Token()
	if err != nil {
		return err
	} else if first == nil && !slices.Contains(nullable, strings.Trim(name, `"`)) {
		return fmt.Errorf("%s is null: give a value, or leave it out", name)
	} else if _, nests := first.(json.Delim); !nests {
		return nil
	}
	for seen := []string(nil); decoder.More(); {
		if first == json.Delim('{') {
			member, _ := decoder.Token() // An error comes again with the value.
			name = fmt.Sprintf("%q", member)
			if slices.ContainsFunc(seen, func(other string) bool { return strings.EqualFold(other, name) }) {
				return fmt.Errorf("%s is given twice", name)
			}
			seen = append(seen, name)
		}
		if err := checkValue(decoder, name); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
