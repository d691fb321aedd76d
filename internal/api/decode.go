package api

import (
	"bytes"
	"errors"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tallowreach.example/echomem/client"
)

var byteOrderMark = []byte("\ufeff")

// The decoder's defaults refuse invalid UTF-8, lone surrogates, repeated names and names in another case.
var strict = json.RejectUnknownMembers(true)

// decode reads one JSON value into target, or says which field is at fault and why.
func decode(data []byte, target any) error {
	data = bytes.TrimPrefix(data, byteOrderMark)
	if err := checkTokens(data); err != nil {
		return err
	}
	err := json.Unmarshal(data, target, strict)
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		switch {
		case errors.Is(err, jsontext.ErrDuplicateName):
			return invalid(fieldAt(e.JSONPointer), "is given more than once")
		case jsontext.Value(data).IsValid(lenient, jsontext.AllowDuplicateNames(true)):
			return invalid(fieldAt(e.JSONPointer), "is not valid UTF-8 text: %v", e.Err)
		}
	}
	return explainJSON(err)
}

const (
	// maxTokens is more than the parents that fit in a request, repeats and all.
	maxTokens = 1 << 16
	// maxNameBytes is more than any field's name, even with each letter escaped.
	maxNameBytes = 128

	unknownField = "is not a field that may be sent"
)

// checkTokens refuses a long list before it is built: an item of three bytes takes 30 to 100
// times that once decoded. It also refuses a long name, which an error would copy a dozen times.
func checkTokens(data []byte) error {
	if len(data) <= maxTokens {
		return nil
	}
	tokens := jsontext.NewDecoder(bytes.NewBuffer(data), lenient, jsontext.AllowDuplicateNames(true))
	for range maxTokens {
		start := tokens.InputOffset()
		if _, err := tokens.ReadToken(); err != nil {
			return nil // the end, or a fault that decoding will name
		}
		if within, read := tokens.StackIndex(tokens.StackDepth()); within == '{' && read%2 == 1 {
			if name := bytes.TrimLeft(data[start:tokens.InputOffset()], jsonSpace+","); len(name) > maxNameBytes {
				return invalid(string(name[1:maxNameBytes]), unknownField)
			}
		}
	}
	field, _, _ := strings.Cut(fieldAt(tokens.StackPointer()), "[")
	return invalid(field, "has too many items: a request may hold %d JSON tokens", maxTokens)
}

func explainJSON(err error) error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return refuseField(client.ProblemMalformed, fieldAt(e.JSONPointer), "is not JSON at byte %d: %v", e.ByteOffset, e.Err)
	}
	e, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return refuseField(client.ProblemMalformed, "request", "is not JSON: %v", err)
	case errors.Is(err, json.ErrUnknownName):
		return invalid(fieldAt(e.JSONPointer), unknownField)
	}
	return invalid(fieldAt(e.JSONPointer), "must be %s", describe(e.GoType))
}

// fieldAt spells the pointer /evidence/2/uri as evidence[2].uri.
func fieldAt(pointer jsontext.Pointer) string {
	var field strings.Builder
	for token := range pointer.Tokens() {
		switch {
		case field.Len() == 0:
			field.WriteString(token)
		case strings.Trim(token, "0123456789") == "":
			field.WriteString("[" + token + "]")
		default:
			field.WriteString("." + token)
		}
	}
	if field.Len() == 0 {
		return "request"
	}
	return field.String()
}

// describe names the JSON that a Go type is read from.
func describe(t reflect.Type) string {
	switch {
	case t == nil || t.Kind() == reflect.Struct:
		return "an object"
	case t.Kind() == reflect.String:
		return "a string"
	case t.Kind() != reflect.Slice:
		return "a number in range"
	case t.Elem().Kind() == reflect.Uint8:
		return "a string in base64"
	}
	return "a list"
}
