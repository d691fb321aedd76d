//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
)

// These are the parts of an OpenAPI document that the reference shows.
type (
	apiSchema struct {
		Ref                 string `json:"$ref"`
		Type, Default       any
		Description, Format string
		ContentEncoding     string
		Enum, Required      []string
		Items               *apiSchema
		Values              json.RawMessage `json:"additionalProperties"`
		OneOf               []apiSchema
		Properties          map[string]apiSchema
	}
	apiBody struct {
		Content map[string]struct{ Schema apiSchema }
	}
	apiCall struct {
		Summary     string
		RequestBody apiBody
		Responses   map[string]apiBody
		Parameters  []struct {
			Name, In, Description string
			Required              bool
			Schema                apiSchema
		}
	}
)

// mainObjects come first, so that the others refer to them.
var mainObjects = []string{"Request", "Evidence", "Claim", "Finding", "Explanation", "Status", "Problem"}

func fieldsReference(t *testing.T, openAPI []byte) string {
	var document struct {
		Paths      map[string]map[string]apiCall
		Components struct{ Schemas map[string]apiSchema }
	}
	must(t, json.Unmarshal(openAPI, &document))
	var calls, objects []topic
	for _, route := range slices.Sorted(maps.Keys(document.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(document.Paths[route])) {
			calls = append(calls, document.Paths[route][method].topic("`"+strings.ToUpper(method)+" "+route+"`"))
		}
	}
	schemas := document.Components.Schemas
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(schemas)), func(name string) bool { return slices.Contains(mainObjects, name) })
	for _, name := range slices.Concat(mainObjects, others) {
		objects = append(objects, schemas[name].topic(name))
	}
	return paragraph("## Calls") + renderTopics("###", withCommon("Common parameters", calls, "stale", "fresh", "after", "Operator-Token")) +
		paragraph("## Objects") + renderTopics("###", withCommon("Common fields", objects, "connected", "roster", "synced_at"))
}

func (c apiCall) topic(title string) topic {
	about := topic{title: title, text: c.Summary + "." + c.RequestBody.describe("Body")}
	about.text += c.Responses[slices.Min(slices.Collect(maps.Keys(c.Responses)))].describe("Reply")
	for _, p := range c.Parameters {
		kind := p.Schema.kind()
		if p.In == "header" {
			kind = "header"
		}
		if p.Required {
			kind += ", required"
		}
		if p.Schema.Default != nil {
			kind += fmt.Sprint(", default ", p.Schema.Default)
		}
		if p.In != "path" {
			about.entries = append(about.entries, entry{p.Name, kind, p.Description})
		}
	}
	return about
}

func (b apiBody) describe(label string) (text string) {
	for _, media := range slices.Sorted(maps.Keys(b.Content)) {
		schema := b.Content[media].Schema
		switch {
		case schema.Ref == "":
			text += fmt.Sprintf(" %s: `%s`.", label, media)
		case media == "application/json":
			text += fmt.Sprintf(" %s: %s.", label, schema.kind())
		default:
			text += fmt.Sprintf(" %s: `%s` of %s.", label, media, schema.kind())
		}
	}
	return text
}

func (s apiSchema) topic(title string) topic {
	about := topic{title: title}
	for _, name := range slices.Sorted(maps.Keys(s.Properties)) {
		kind := s.Properties[name].kind()
		if !slices.Contains(s.Required, name) {
			kind += "?"
		}
		about.entries = append(about.entries, entry{name, kind, s.Properties[name].Description})
	}
	return about
}

func (s apiSchema) kind() string {
	var choices []string
	for _, value := range s.Enum {
		choices = append(choices, "`"+value+"`")
	}
	for _, schema := range s.OneOf {
		choices = append(choices, schema.kind())
	}
	var values apiSchema
	isMap := json.Unmarshal(s.Values, &values) == nil // otherwise it is absent, or false
	types, nullable := s.Type.([]any)
	switch {
	case nullable:
		s.Type = types[0]
		return s.kind() + " or null"
	case len(choices) > 0:
		return strings.Join(choices, " / ")
	case s.Ref != "":
		return linkTo(path.Base(s.Ref), path.Base(s.Ref))
	case s.Items != nil:
		return "list of " + s.Items.kind()
	case isMap:
		return "map of " + values.kind()
	case s.Format == "date-time":
		return "time"
	case s.Type == nil:
		return "any"
	case s.ContentEncoding != "":
		return s.ContentEncoding
	}
	return fmt.Sprint(s.Type)
}
