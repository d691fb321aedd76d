package importer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

// importCrashes imports a log with one report for each process id. The node gives reply's answer to the
// nth claim. It returns the run, report and key of each that was sent, too.
func importCrashes(t *testing.T, run string, pids []int, reply func(n int) string) (Summary, []Receipt, []string) {
	t.Helper()
	var runs []string
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, `{"agent":"bo"}`) })
	mux.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		var batch struct{ Claims []client.Request }
		if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
			t.Error(err)
		}
		var results []string
		for _, request := range batch.Claims {
			results, runs = append(results, fmt.Sprintf(`{"id":"claim-%d",%s}`, len(runs), reply(len(runs)))), append(runs, request.Run+" "+request.Report+" "+request.Key)
		}
		_, _ = fmt.Fprintf(w, `{"results":[%s]}`, strings.Join(results, ","))
	})
	node := httptest.NewServer(mux)
	defer node.Close()
	var log strings.Builder
	for _, pid := range pids {
		fmt.Fprintf(&log, "==%d==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x1 in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n", pid)
	}
	source, err := Open("-", strings.NewReader(log.String()), Options{Author: Mine, Project: "p", Run: run})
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

// gone is the answer to a repeat: a claim of another time, which is withdrawn.
const gone = `"status":"stored","at":"2001-01-01T00:00:00Z","retracted":true`

func TestEachReportIsSentOnceUnderItsJob(t *testing.T) {
	summary, receipts, sent := importCrashes(t, "job-17", []int{7, 8}, func(int) string { return gone })
	if len(sent) != 2 || sent[0] == sent[1] || !strings.HasPrefix(sent[1], "job-17 sha256:") || !strings.HasSuffix(sent[1], " job-17") {
		t.Errorf("sent %q", sent)
	}
	if summary.SkippedAs[Withdrawn] != 1 || summary.Published != 0 || len(receipts) != 0 {
		t.Errorf("a fault whose reports are all withdrawn gave %+v, %v", summary, receipts)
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
		{[]string{gone, copied, gone}, "claim-1 stored false a copy; 1 stored, 0 local"},
		{[]string{local, copied, own}, "claim-0 local true ; 0 stored, 1 local"},
		{[]string{own, local, local}, "claim-0 local true ; 0 stored, 1 local"},
	} {
		summary, receipts, runs := importCrashes(t, "", []int{7, 8, 9}, func(n int) string { return c.replies[n] })
		r := receipts[0]
		got := fmt.Sprintf("%s %s %t %s; %d stored, %d local", r.ID, r.Status, *r.Stands, r.Why, summary.Stored, summary.Local)
		if got != c.want || len(receipts) != 1 || len(slices.Compact(runs)) != 3 {
			t.Errorf("after %q: got %q, want %q", c.replies, got, c.want)
		}
	}
}
