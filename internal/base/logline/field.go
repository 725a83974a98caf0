package logline

import (
	"fmt"
	"regexp"
	"strings"
)

// Field is a name, with dots for the objects around it, and a value: a string's text, or a number or boolean as it is written.
type Field struct{ Name, Value string }

const mostFieldBytes = 4 << 10

// operator finds the comparisons of query languages, which would pass for a part of the name or the value.
var operator = regexp.MustCompile(`^\s|^[^=]*[!<>~:\s]=|^[^=]*=(?:=|~[^/])`)

// Check refuses a field that is incomplete or too large, or that reads like another comparison than NAME=VALUE.
func (f Field) Check() error {
	switch text := f.Name + "=" + f.Value; {
	case f.Name == "" || f.Value == "":
		return fmt.Errorf("a field is NAME=VALUE with neither empty, such as level=error, and not %.80q", strings.TrimSuffix(text, "="))
	case len(f.Name)+len(f.Value) > mostFieldBytes || strings.Count(f.Name, ".") > MaxNameDots:
		return fmt.Errorf("a field has at most %d bytes, and at most %d dots in its name", mostFieldBytes, MaxNameDots)
	case operator.MatchString(text):
		return fmt.Errorf("a field is NAME=VALUE, without spaces or other operators, and not %.80q; use a pattern for any other comparison", text)
	}
	return nil
}
