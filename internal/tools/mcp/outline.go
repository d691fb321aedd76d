package mcp

import (
	"cmp"

	"github.com/google/jsonschema-go/jsonschema"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// A toolbox is a server whose tools are being added.
type toolbox struct {
	*sdk.Server
	said map[string]bool // the descriptions in its output schemas
}

// outline shortens an output schema. Whole ones would take four times as many tokens as all the rest of the list,
// so it gives only an answer's own fields, and says each thing about them once. explain's fields are nearly all that other answers nest.
func (t *toolbox) outline(s *jsonschema.Schema) *jsonschema.Schema {
	for name, field := range s.Properties {
		s.Properties[name] = &jsonschema.Schema{Type: field.Type}
		if field.Items != nil { // some hosts refuse an array without
			s.Properties[name].Items = &jsonschema.Schema{Type: cmp.Or(field.Items.Type, "object")}
		}
		if !t.said[field.Description] {
			s.Properties[name].Description, t.said[field.Description] = field.Description, true
		}
	}
	s.AdditionalProperties = nil
	return s
}
