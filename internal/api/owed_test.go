package api

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/publish"
)

// The MCP server goes by that field.
func TestOnlyAWaitForEveryNodeNamesTheDefaultTime(t *testing.T) {
	for cause, field := range map[error]string{publish.ErrOwed: "default_at", publish.ErrRefilling: ""} {
		r, _ := errors.AsType[*refusal](new(call).refusalOfDraft(cause))
		equal(t, "the type", r.Type, client.ProblemUndecided)
		equal(t, "the field", r.Field, field)
	}
}
