package mcp

import (
	"bytes"
	"context"
	"maps"
	"strings"

	json "github.com/go-json-experiment/json/v1"
	"github.com/google/jsonschema-go/jsonschema"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/internal/terminal"
)

// schemaOf gives each value one type. The library would let slices and pointers be null too, and some hosts refuse a list of types.
func schemaOf[T any]() *jsonschema.Schema {
	schema, err := jsonschema.For[T](nil)
	if err != nil {
		panic(err) // the type is wrong, whatever the input
	}
	forbidNull(schema)
	if schema.Properties == nil { // some services refuse an object that has none, but take an empty list
		schema.Properties = map[string]*jsonschema.Schema{}
	}
	return schema
}

func forbidNull(s *jsonschema.Schema) {
	if len(s.Types) == 2 && s.Types[0] == "null" {
		s.Type, s.Types = s.Types[1], nil
	}
	if s.Items != nil {
		forbidNull(s.Items)
	}
	for _, property := range s.Properties {
		forbidNull(property)
	}
}

// tidyCalls takes an argument that is null, or a time that is empty, as left out, and keeps a refusal short and plain.
func tidyCalls(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, request sdk.Request) (sdk.Result, error) {
		if call, ok := request.GetParams().(*sdk.CallToolParamsRaw); ok && call != nil {
			call.Arguments = withoutNulls(call.Arguments)
		}
		result, err := next(ctx, method, request)
		if refusal, ok := result.(*sdk.CallToolResult); ok && err == nil && refusal.IsError {
			for _, content := range refusal.Content {
				if c, ok := content.(*sdk.TextContent); ok {
					c.Text = terminal.Cut(strings.ReplaceAll(c.Text, "<invalid reflect.Value>", "null"), longestRefusal)
				}
			}
		}
		return result, err
	}
}

// withoutNulls leaves arguments that decoding would alter as they are, to be refused.
func withoutNulls(arguments []byte) []byte {
	mayHaveAny := bytes.Contains(arguments, []byte("null")) || bytes.Contains(arguments, []byte(`""`))
	if !mayHaveAny || refuseAlteredText(arguments) != nil {
		return arguments
	}
	decoder := json.NewDecoder(bytes.NewReader(arguments))
	decoder.UseNumber()
	var fields map[string]any
	if decoder.Decode(&fields) != nil {
		return arguments
	}
	if fields == nil {
		return nil
	}
	deleteNulls(fields)
	kept, _ := json.Marshal(fields) // what was decoded can be encoded
	return kept
}

func deleteNulls(value any) {
	switch value := value.(type) {
	case map[string]any:
		maps.DeleteFunc(value, func(name string, field any) bool {
			deleteNulls(field)
			noTime := field == "" && (name == "at" || strings.HasSuffix(name, "_at"))
			return field == nil || noTime
		})
	case []any:
		for _, item := range value {
			deleteNulls(item)
		}
	}
}
