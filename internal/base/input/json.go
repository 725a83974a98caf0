package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// JSON decodes settings, and ignores nothing. Unlike encoding/json, it refuses a field that is
// unknown, repeated, null or in another case, and any text after the end.
func JSON(content []byte, value any) error {
	if err := checkSyntax(content); err != nil {
		return err
	}
	err := json.Unmarshal(content, value, json.RejectUnknownMembers(true), jsonv1.FormatDurationAsNano(true))
	wrong, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return errorAt(content, wrong.ByteOffset, "there is no field %q here", wrong.JSONPointer.LastToken())
	default:
		return errorAt(content, wrong.ByteOffset, "%s takes a value of type %s", wrong.JSONPointer, wrong.GoType)
	}
}

// checkSyntax makes those of JSON's checks that need no knowledge of the fields.
func checkSyntax(content []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewReader(content))
	for ended := false; ; ended = decoder.StackDepth() == 0 {
		token, err := decoder.ReadToken()
		broken, isBroken := errors.AsType[*jsontext.SyntacticError](err)
		switch {
		case errors.Is(err, io.EOF) && ended:
			return nil
		case errors.Is(err, io.EOF):
			return errors.New("it is empty")
		case ended:
			return errors.New("there is text after its closing brace; remove that")
		case errors.Is(err, jsontext.ErrDuplicateName):
			return errorAt(content, broken.ByteOffset, "the field %q is given twice; keep one", broken.JSONPointer.LastToken())
		case isBroken:
			return errorAt(content, broken.ByteOffset, "%w", broken.Err)
		case err != nil:
			return err
		case token.Kind() == 'n':
			return errorAt(content, decoder.InputOffset(), "%s is null; give a value, or leave it out", decoder.StackPointer())
		}
	}
}

func errorAt(content []byte, offset int64, format string, args ...any) error {
	return fmt.Errorf("line %d: %w", 1+bytes.Count(content[:offset], []byte("\n")), fmt.Errorf(format, args...))
}
