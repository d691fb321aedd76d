package mcpserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestTheGuardLooksInTheFindingOfAFormerSpelling(t *testing.T) {
	former := "/v1/findings/" + claim.FindingOf("png：cve-2031-0042", "bad", "").String()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case former + "/evidence":
			_, _ = fmt.Fprint(w, `{"evidence":[{"uri":"s3://runs/17","claim":"first","origin":"ada"}]}`)
		case former + "/explain", "/v1/status":
			_, _ = fmt.Fprint(w, `{"agent":"bo"}`)
		default:
			http.NotFound(w, r)
		}
	}))
	defer node.Close()
	s := server{node: client.New(node.URL, "token")}
	err := s.guard(t.Context(), client.Request{Subject: "png：CVE-2031-0042", Verdict: "bad", Evidence: []client.Evidence{{URI: "s3://runs/17"}}})
	if err == nil || !strings.Contains(err.Error(), "use relay with parent first") {
		t.Errorf("got %v", err)
	}
}
