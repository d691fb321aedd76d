package api

import (
	"cmp"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"tallowreach.example/echomem/client"
)

// Media types of the bodies that the API takes and gives.
const (
	jsonType    = "application/json"
	problemType = "application/problem+json"
	linesType   = "application/x-ndjson"
	eventsType  = "text/event-stream"
	textType    = "text/plain"
)

const (
	staleParameter = "stale"
	freshParameter = "fresh"
	tokenScheme    = "token"
)

// huma takes these two settings only as package variables.
func init() {
	huma.NewError = refusalOfHuma
	huma.DefaultArrayNullable = false
}

// humaConfig leaves out huma's docs page, which loads from a CDN, and its $schema links.
func humaConfig(version string) huma.Config {
	return huma.Config{
		OpenAPI: &huma.OpenAPI{
			Info: &huma.Info{
				Title:       "echomem",
				Version:     cmp.Or(version, "unknown"),
				Description: "A shared memory of signed claims that counts the independent observations behind each.",
			},
			Components: &huma.Components{SecuritySchemes: map[string]*huma.SecurityScheme{
				tokenScheme: {Type: "http", Scheme: "bearer", Description: "The token says which agent signs."},
			}},
		},
		Formats: map[string]huma.Format{jsonType: huma.DefaultJSONFormat, "json": huma.DefaultJSONFormat},
	}
}

// document returns the OpenAPI document. Only what a caller sends is closed to
// other fields, since a later version may add some to any reply.
func (s *server) document() ([]byte, error) {
	for name, schema := range s.huma.OpenAPI().Components.Schemas.Map() {
		if name != "Request" && name != "BatchRequest" {
			schema.AdditionalProperties = nil
		}
	}
	return s.huma.OpenAPI().MarshalJSON()
}

// content documents a body.
type content = map[string]*huma.MediaType

// contentOf documents a body of the given media type that holds one T, or one T on each line or in each event.
func contentOf[T any](s *server, mediaType string) content {
	schema := s.huma.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[T](), true, "")
	return content{mediaType: {Schema: schema}}
}

func jsonOf[T any](s *server) content { return contentOf[T](s, jsonType) }

func (s *server) operation(r route) huma.Operation {
	op := huma.Operation{
		OperationID: r.id, Method: r.method, Path: r.path, Summary: r.summary,
		DefaultStatus: slices.Min(slices.Collect(maps.Keys(r.gives))),
		Responses: map[string]*huma.Response{"default": {
			Description: "A refusal. 429, 503 and 507 come with Retry-After, and are safe to retry.",
			Content:     contentOf[client.Problem](s, problemType),
		}},
	}
	for status, body := range r.gives {
		op.Responses[strconv.Itoa(status)] = &huma.Response{Description: http.StatusText(status), Content: body}
	}
	if r.callers() != anyone {
		op.Security = []map[string][]string{{tokenScheme: {}}}
	}
	if r.current {
		op.Parameters = []*huma.Param{{
			Name: staleParameter, In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean},
			Description: "Answer even while the node is catching up.",
		}, {
			Name: freshParameter, In: "query", Schema: &huma.Schema{Type: huma.TypeBoolean},
			Description: "Answer only once the node has heard from 45% of the lab since the call began.",
		}}
	}
	return op
}
