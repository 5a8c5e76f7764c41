package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// A script whose variable is unset sends null, "" or 0, and Go reads each as a field that was left out. A limit or a
// condition would then be none. So these match the places, as JSON pointers, where such a value has a meaning.
var meaningful = map[string]*regexp.Regexp{
	`null`: regexp.MustCompile(`^/limits/|^/options$|^/updates/\d+/(old|new)$`),
	`""`:   regexp.MustCompile(`/(content|content_base64|email|default_branch|options/\d+)$`),
	`0`:    regexp.MustCompile(`^/limits/|/(position|revision|max_push_bytes|max_object_bytes)$`),
}

// parseOptions refuse unknown fields, since a misspelled condition would otherwise be no condition at all.
var parseOptions = json.JoinOptions(
	json.RejectUnknownMembers(true),
	jsonv1.ParseBytesWithLooseRFC4648(true), // The command base64 breaks its lines.
	json.WithUnmarshalers(json.UnmarshalFunc(func(text []byte, t *time.Time) error {
		if t.UnmarshalJSON(text) != nil || t.Year() <= 1 {
			return errors.New(`it must be a time such as "2030-01-31T12:00:00Z"`)
		}
		return nil
	})),
)

// parse reads a body, or says what is wrong with it, and where.
func parse(data []byte, v any) error {
	if len(bytes.TrimSpace(data)) == 0 {
		return invalid("the body is empty, and must be a JSON object")
	}
	err := json.Unmarshal(data, v, parseOptions)
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return malformed(data, e.ByteOffset, e.JSONPointer, syntaxFault(e, data))
	} else if e, ok := errors.AsType[*json.SemanticError](err); ok {
		return malformed(data, e.ByteOffset, e.JSONPointer, valueFault(e))
	} else if err != nil {
		return invalid("malformed body: %.300v", err)
	}
	return checkBlanks(data)
}

// checkBlanks refuses each null, "" and 0 of a valid text that is not [meaningful].
func checkBlanks(data []byte) error {
	for in := jsontext.NewDecoder(bytes.NewBuffer(data)); ; {
		if kind := in.PeekKind(); kind != 'n' && kind != '"' && kind != '0' {
			if _, err := in.ReadToken(); err != nil {
				return nil // The text has ended.
			}
			continue
		}
		value, _ := in.ReadValue()
		places := meaningful[string(bytes.TrimPrefix(value, []byte("-")))]
		if places != nil && !places.MatchString(string(in.StackPointer())) {
			return malformed(data, in.InputOffset()-int64(len(value)), in.StackPointer(),
				fmt.Sprintf("it cannot be %s: give a value, or leave it out", value))
		}
	}
}

func malformed(data []byte, offset int64, within jsontext.Pointer, cause string) error {
	before := data[:min(offset, int64(len(data)))]
	lineStart := bytes.LastIndexByte(before, '\n') + 1
	place := fmt.Sprintf("line %d, column %d", 1+bytes.Count(before, []byte("\n")), 1+utf8.RuneCount(before[lineStart:]))
	if within != "" {
		place += fmt.Sprintf(", in %.200s", within)
	}
	return invalid("malformed body at %s: %.300s", place, cause)
}

func syntaxFault(e *jsontext.SyntacticError, data []byte) string {
	c, size := utf8.DecodeRune(data[min(e.ByteOffset, int64(len(data))):])
	switch {
	case errors.Is(e, io.ErrUnexpectedEOF):
		return "the JSON ends too soon: a quote or a bracket is not closed"
	case errors.Is(e, jsontext.ErrDuplicateName):
		return "the field is given twice"
	case c == utf8.RuneError && size == 1:
		return "the text is not UTF-8; send a file's other bytes as content_base64"
	case c == '\'' || c == '“' || c == '‘':
		return fmt.Sprintf(`JSON quotes with ", and not with %c`, c)
	case c == '/' || c == '#':
		return "JSON has no comments"
	case c == ',':
		return "this comma is one too many"
	}
	return fmt.Sprint("it is not JSON: ", e.Err)
}

var kindNames = map[reflect.Kind]string{
	reflect.Bool: "true or false, with no quotes", reflect.Int64: "a whole number, with no point or quotes",
	reflect.Uint64: "a whole number that is not negative, with no point or quotes",
	reflect.Slice:  "a list, in [ ]", reflect.Struct: "an object, in { }", reflect.Map: "an object, in { }",
}

func valueFault(e *json.SemanticError) string {
	switch {
	case errors.Is(e, json.ErrUnknownName):
		return fmt.Sprintf("unknown field %.100q; see %sopenapi.json", e.JSONPointer.LastToken(), Prefix)
	case e.GoType == nil, e.GoType == reflect.TypeFor[time.Time](), e.Err != nil && e.JSONKind == '"':
		return fmt.Sprint(e.Err)
	case kindNames[e.GoType.Kind()] == "", e.GoType == reflect.TypeFor[[]byte]():
		return "it must be a string, in quotes"
	}
	return "it must be " + kindNames[e.GoType.Kind()]
}
