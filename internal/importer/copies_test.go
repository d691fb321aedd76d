package importer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// importCrashes imports a log with one report for each process id. The node gives reply's answer to the
// nth claim, and passes reads of one claim to read. It returns the runs that were sent, too.
func importCrashes(t *testing.T, run string, pids []int, reply func(n int) string, read http.HandlerFunc) (Summary, []Receipt, []string) {
	t.Helper()
	var runs []string
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/claims/{id}", read)
	mux.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, `{"agent":"bo"}`) })
	mux.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		var batch struct{ Claims []client.Request }
		if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
			t.Error(err)
		}
		var results []string
		for _, request := range batch.Claims {
			results, runs = append(results, fmt.Sprintf(`{"id":"claim-%d",%s}`, len(runs), reply(len(runs)))), append(runs, request.Run)
		}
		_, _ = fmt.Fprintf(w, `{"results":[%s]}`, strings.Join(results, ","))
	})
	node := httptest.NewServer(mux)
	defer node.Close()
	var log strings.Builder
	for _, pid := range pids {
		fmt.Fprintf(&log, "==%d==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x1 in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n", pid)
	}
	source, err := Open("-", strings.NewReader(log.String()), Options{Project: "p", Run: run})
	if err != nil {
		t.Fatal(err)
	}
	var receipts []Receipt
	im := Import{OnClaim: func(r Receipt) { receipts = append(receipts, r) }, OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	if err := im.Publish(t.Context(), client.New(node.URL, "token", client.RetryFor(0)), source); err != nil {
		t.Fatal(err)
	}
	return im.Summary, receipts, runs
}

func TestACopyOfANamedRunIsKnownOnANodeThatIsCatchingUp(t *testing.T) {
	for _, c := range []struct {
		what         string
		stale, ready string // whether the claim stands, or "" if the node refuses to say
		claims       int
	}{
		{"it holds the first claim", "false", "", 1},
		{"it fetches the first claim", "true", "false", 1},
		{"the run is new", "true", "true", 2},
		{"it stays behind", "true", "", 2},
	} {
		_, _, runs := importCrashes(t, "job-17", []int{7}, func(int) string { return `"status":"local"` }, func(w http.ResponseWriter, r *http.Request) {
			stands := c.ready
			if r.URL.Query().Get("stale") == "true" {
				stands = c.stale
			}
			if stands == "" {
				w.Header().Set("Content-Type", "application/problem+json")
				w.WriteHeader(http.StatusServiceUnavailable)
				_, _ = fmt.Fprint(w, `{"type":"urn:echomem:catching-up","status":503,"detail":"catching up"}`)
				return
			}
			_, _ = fmt.Fprintf(w, `{"stands":%s}`, stands)
		})
		if len(runs) != c.claims {
			t.Errorf("%s: sent the runs %q, want %d", c.what, runs, c.claims)
		}
	}
}

func TestARetractedNamedRunTakesItsFilesRunsAlongOnANodeThatIsCatchingUp(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			_, _ = fmt.Fprint(w, `{"results":[{"id":"claim-1","status":"local","stands":false}]}`)
		} else {
			_, _ = fmt.Fprint(w, `{"stands":false,"reason":"retracted"}`)
		}
	}))
	defer node.Close()
	im := Import{Summary: Summary{Stored: 1}}
	observed := &client.Request{Kind: client.Observe, Subject: "s", Verdict: "v", Run: "job", At: time.Now()}
	item := Item{observed: observed, named: true, fileRuns: []string{"file"}, claim: &client.Claim{ID: "claim-0", Status: client.Stored}}
	if err := im.useFileRuns(t.Context(), client.New(node.URL, "token", client.RetryFor(0)), []Item{item}); err != nil || item.claim.Status != client.Local {
		t.Errorf("the file's run was not published: %v", err)
	}
}

func TestAReceiptSpeaksForAllReportsOfItsFault(t *testing.T) {
	const copied, own, local = `"status":"stored","stands":false,"why":"a copy"`, `"status":"stored","stands":true`, `"status":"local","stands":true`
	for _, c := range []struct {
		replies []string
		want    string
	}{
		{[]string{copied, copied, copied}, "claim-0 stored false a copy; 1 stored, 0 local"},
		{[]string{copied, own, own}, "claim-1 stored true ; 1 stored, 0 local"},
		{[]string{own, copied, own}, "claim-0 stored true ; 1 stored, 0 local"},
		{[]string{own, local, local}, "claim-0 local true ; 0 stored, 1 local"},
	} {
		summary, receipts, runs := importCrashes(t, "", []int{7, 8, 9}, func(n int) string { return c.replies[n] }, http.NotFound)
		r := receipts[0]
		got := fmt.Sprintf("%s %s %t %s; %d stored, %d local", r.ID, r.Status, *r.Stands, r.Why, summary.Stored, summary.Local)
		if got != c.want || len(receipts) != 1 || len(slices.Compact(runs)) != 3 {
			t.Errorf("after %q: got %q, want %q", c.replies, got, c.want)
		}
	}
}
