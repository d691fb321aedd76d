package mcp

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
	for _, spelling := range []string{"png：cve-2031-0042", "png：Cve-2031-0042"} {
		wantGuardedIn(t, spelling)
	}
}

func wantGuardedIn(t *testing.T, spelling string) {
	former := "/v1/findings/" + claim.FindingOf(spelling, "bad", "").String()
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

func TestTheGuardTakesTheEarliestGiverForTheAuthor(t *testing.T) {
	const uri = "s3://runs/ada/asan.log"
	finding := "/v1/findings/" + claim.FindingOf("png", "exploitable", "").String()
	// Bo's derivation cites Ada's log, from the observation beneath it, and may add the log's hash.
	for _, hash := range []string{"", strings.Repeat("ab", 32)} {
		for agent, refused := range map[string]bool{"ada": false, "bo": true} {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch r.URL.Path {
				case finding + "/evidence":
					_, _ = fmt.Fprintf(w, `{"evidence":[{"uri":%q,"sha256":%q,"claim":"02-b","origin":"bo"}]}`, uri, hash)
				case finding + "/explain":
					_, _ = fmt.Fprint(w, `{"finding":{"claims":1}}`)
				case "/v1/claims":
					_, _ = fmt.Fprint(w, `{"claims":[{"id":"02-b","kind":"derive"}]}`)
				case "/v1/claims/02-b/explain":
					_, _ = fmt.Fprintf(w, `{"witnesses":[{"id":"01-a","origin":"ada","evidence":[{"uri":%q}]}]}`, uri)
				default:
					_, _ = fmt.Fprintf(w, `{"agent":%q}`, agent)
				}
			}))
			s := server{node: client.New(node.URL, "token")}
			err := s.guard(t.Context(), client.Request{Subject: "png", Verdict: "exploitable", Evidence: []client.Evidence{{URI: uri, SHA256: hash}}})
			node.Close()
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "parent 01-a") {
				t.Errorf("%s, with the hash %q: got %v", agent, hash, err)
			}
		}
	}
}

func TestTheGuardKnowsWhatItShowedOfAClaimThatTheNodeLacks(t *testing.T) {
	const read, own = "s3://runs/ada/asan.log", "s3://runs/bo/asan.log"
	for _, c := range []struct {
		agent, uri string
		claim      int // the status of the node's answer about it
		refused    bool
	}{
		{"bo", read, http.StatusNotFound, true},
		{"bo", read, http.StatusOK, true},
		{"bo", read, http.StatusGone, false},
		{"bo", own, http.StatusNotFound, false},
		{"ada", read, http.StatusNotFound, false},
	} {
		routes := http.NewServeMux()
		routes.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintf(w, `{"agent":%q}`, c.agent) })
		routes.HandleFunc("/v1/claims/01-a", func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.claim)
			if c.claim == http.StatusOK {
				_, _ = fmt.Fprint(w, `{"id":"01-a","status":"pending"}`)
			}
		})
		node := httptest.NewServer(routes)
		s := server{node: client.New(node.URL, "token")}
		seen := client.Claim{ID: "01-a", Kind: client.Observe, Agent: "ada"}
		seen.Evidence = []client.Evidence{{URI: read}}
		s.shown.add(claim.FindingOf("png", "bad", "").String(), show(seen, detailed))
		err := s.guard(t.Context(), client.Request{Subject: "png", Verdict: "bad", Evidence: []client.Evidence{{URI: c.uri}}})
		node.Close()
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "parent 01-a") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestTheGuardPassesNothingOnANodeThatIsFilling(t *testing.T) {
	for status, waits := range map[string]bool{`{"agent":"bo"}`: false, `{"agent":"bo","refilling_since":"2031-05-01T00:00:00Z"}`: true} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/status" {
				http.NotFound(w, r)
				return
			}
			_, _ = fmt.Fprint(w, status)
		}))
		s := server{node: client.New(node.URL, "token")}
		err := s.guard(t.Context(), client.Request{Subject: "png", Verdict: "bad", Evidence: []client.Evidence{{URI: "s3://runs/17"}}})
		node.Close()
		if client.Temporary(err) != waits || !waits && err != nil {
			t.Errorf("%s: got %v", status, err)
		}
	}
}

func TestTheGuardTakesAPeersAnswersOnANodeThatIsFilling(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			_, _ = fmt.Fprint(w, `{"agent":"bo","refilling_since":"2031-05-01T00:00:00Z"}`)
			return
		} else if r.URL.Query().Has("stale") {
			t.Errorf("%s could be answered from the node's own store", r.URL)
		}
		w.Header().Set(client.ConnectedHeader, "2/3")
		w.Header().Set(client.ViaHeader, "peer")
		http.NotFound(w, r)
	}))
	defer node.Close()
	s := server{node: client.New(node.URL, "token")}
	if err := s.guard(t.Context(), client.Request{Subject: "png", Verdict: "bad", Evidence: []client.Evidence{{URI: "s3://runs/17"}}}); err != nil {
		t.Error(err)
	}
}
