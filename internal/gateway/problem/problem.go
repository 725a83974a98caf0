// Package problem turns errors into the status, code and message that an API answers with.
package problem

import (
	"errors"
	"fmt"
	"net/http"
)

// Problem is an error as a client sees it, in JSON or XML.
type Problem struct {
	Status  int    `json:"-" xml:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (p *Problem) Error() string { return p.Message }

// New returns a Problem as an error.
func New(status int, code, format string, arguments ...any) error {
	return &Problem{status, code, fmt.Sprintf(format, arguments...)}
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
			return &Problem{k.status, k.code, err.Error()}
		}
	}
	return &Problem{http.StatusServiceUnavailable, otherwise, err.Error()}
}
