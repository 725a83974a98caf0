// Package problem turns errors into the status, code and message that an API answers with.
package problem

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"unicode/utf8"
)

// maxMessageBytes bounds a message, which may quote whatever a client has sent. It is held for
// as long as that client takes to read it, and so must fit into what any connection counts for.
const maxMessageBytes = 4 << 10

// Problem is an error as a client sees it, in JSON or XML.
type Problem struct {
	Status  int    `json:"-" xml:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (p *Problem) Error() string { return p.Message }

// New returns a Problem as an error.
func New(status int, code, format string, arguments ...any) error {
	return &Problem{status, code, Shorten(fmt.Sprintf(format, arguments...), maxMessageBytes)}
}

// Known is an error that an API has a code for.
type Known struct {
	err    error
	status int
	code   string
}

// Is gives an error, and all that wrap it, a status and a code.
func Is(err error, status int, code string) Known { return Known{err, status, code} }

// Of takes the first of the known errors that fits. Any other is a 503 with the code
// otherwise, since a 4xx promises that nothing has changed.
func Of(err error, known []Known, otherwise string) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	for _, k := range known {
		if errors.Is(err, k.err) {
			return &Problem{k.status, k.code, Shorten(err.Error(), maxMessageBytes)}
		}
	}
	return &Problem{http.StatusServiceUnavailable, otherwise, Shorten(err.Error(), maxMessageBytes)}
}

// Shorten cuts a message where it would pass so many bytes in JSON, and marks the cut.
// What it returns does not keep the rest in memory.
func Shorten(message string, mostBytes int) string {
	for i, c := range message {
		switch {
		case c == '"' || c == '\\':
			mostBytes -= len(`\"`)
		case c < ' ' || strings.ContainsRune("<>&\u2028\u2029\ufffd", c):
			mostBytes -= len(`\u0000`)
		default:
			mostBytes -= utf8.RuneLen(c)
		}
		if mostBytes < 0 {
			return message[:i] + "..."
		}
	}
	return message
}
