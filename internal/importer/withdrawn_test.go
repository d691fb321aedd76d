package importer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestALargeReportBringsBackNothingThatWasWithdrawn(t *testing.T) {
	var lists, sent atomic.Int64
	node := httptest.NewServer(timeless(func(w http.ResponseWriter, r *http.Request) {
		var batch struct{ Claims []client.Request }
		switch r.URL.Path {
		case "/v1/status":
			_, _ = fmt.Fprint(w, `{"agent":"ada"}`)
		case "/v1/claims":
			if lists.Add(1); r.URL.Query().Get("agent") != "ada" {
				t.Errorf("asked for %s", r.URL)
			}
			const one = `{"kind":"observe","subject":"p t R%d","verdict":"reported","run":%q,"retracted":%t}`
			_, _ = fmt.Fprintf(w, `{"claims":[`+one+","+one+","+one+`]}`, 1, "g", true, 2, "another", true, 3, "g", false)
		default:
			if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
				t.Error(err)
			}
			sent.Add(int64(len(batch.Claims)))
			_, _ = fmt.Fprintf(w, `{"results":[%s]}`, strings.Repeat(`,{"status":"stored"}`, len(batch.Claims))[1:])
		}
	}))
	defer node.Close()
	var results []string
	for i := range fewItems + 1 {
		results = append(results, fmt.Sprintf(`{"ruleId":"R%d","message":{"text":"m"}}`, i))
	}
	text := `{"version":"2.1.0","runs":[{"automationDetails":{"guid":"G"},"tool":{"driver":{"name":"T"}},"results":[` + strings.Join(results, ",") + `]}]}`
	source, err := Open("-", strings.NewReader(text), Options{Project: "p"})
	if err != nil {
		t.Fatal(err)
	}
	im := Import{OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	err = im.Publish(t.Context(), client.New(node.URL, "token"), source)
	if err != nil || im.Summary.SkippedAs[Withdrawn] != 1 || sent.Load() != fewItems || lists.Load() != 1 {
		t.Errorf("got %+v, %v, after %d claims and %d lists", im.Summary, err, sent.Load(), lists.Load())
	}
}

func TestANodeThatIsCatchingUpTakesAReport(t *testing.T) {
	node := httptest.NewServer(timeless(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			_, _ = fmt.Fprint(w, `{"results":[{"status":"local"}]}`)
		case r.URL.Path == "/v1/status":
			_, _ = fmt.Fprint(w, `{"agent":"ada"}`)
		case r.URL.Query().Get("stale") != "true":
			http.Error(w, "catching up", http.StatusServiceUnavailable)
		default:
			_, _ = fmt.Fprint(w, `{"claims":[{"kind":"observe","subject":"p t R1","verdict":"reported","run":"g","retracted":true}]}`)
		}
	}))
	defer node.Close()
	const text = `{"version":"2.1.0","runs":[{"automationDetails":{"guid":"G"},"tool":{"driver":{"name":"T"}},"results":[
		{"ruleId":"R1","message":{"text":"m"}},{"ruleId":"R2","message":{"text":"m"}}]}]}`
	source, err := Open("-", strings.NewReader(text), Options{Project: "p"})
	if err != nil {
		t.Fatal(err)
	}
	published := 0
	im := Import{OnClaim: func(Receipt) { published++ }, OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	err = im.Publish(t.Context(), client.New(node.URL, "token", client.RetryFor(0)), source)
	if err != nil || im.Summary.SkippedAs[Withdrawn] != 1 || published != 1 {
		t.Errorf("got %+v, %v, after %d claims", im.Summary, err, published)
	}
}

func TestLinesListTheirFindingOnceARound(t *testing.T) {
	var lists int
	node := httptest.NewServer(timeless(func(w http.ResponseWriter, _ *http.Request) {
		lists++
		const one = `{"id":%q,"kind":"observe","subject":"s","verdict":"v","run":%q,"retracted":true,"withdrawn_by":%q}`
		const undo = `{"id":%q,"kind":"retract","parents":[%q]}`
		_, _ = fmt.Fprintf(w, `{"claims":[`+one+","+undo+","+one+","+undo+`]}`, "1", "r0", client.ByRetraction, "2", "1", "3", "r1", client.ByRetraction, "4", "3")
	}))
	defer node.Close()
	w := withdrawals{node: client.New(node.URL, "token"), agent: new("ada"), runs: map[findingRun]bool{}}
	retracted := map[string]bool{}
	for rounds := 1; rounds <= 2; rounds++ {
		round := []Item{{Request: []byte(`{"kind":"retract","parents":["1"]}`)}}
		for i := range 30 {
			round = append(round, Item{Request: fmt.Appendf(nil, `{"kind":"observe","subject":"s","verdict":"v","run":"r%d"}`, i%3)})
		}
		if err := w.skipLines(t.Context(), round, retracted); err != nil {
			t.Fatal(err)
		}
		for i, item := range round[1:] {
			if (item.Skip == Withdrawn) != (i%3 == 1) {
				t.Errorf("a line of run r%d is skipped as %q", i%3, item.Skip)
			}
		}
		if lists != 2*rounds { // for what was withdrawn, and for what withdrew it
			t.Errorf("%d rounds took %d lists", rounds, lists)
		}
	}
}
