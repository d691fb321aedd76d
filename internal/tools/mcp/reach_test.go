package mcp

import (
	"net/http"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAParentThatIsOutOfReachIsNotCalledUnreadable(t *testing.T) {
	advice := advise(&client.Problem{Type: client.ProblemOutOfReach, Status: http.StatusGone}).Error()
	if !strings.Contains(advice, "in about") || strings.Contains(advice, "cannot be read") {
		t.Errorf("the model is told: %s", advice)
	}
}
