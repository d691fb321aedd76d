package importer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

// A hiccupingNode refuses each claim about "hiccup" until a time, and stores the others.
type hiccupingNode struct {
	listingNode
	problem client.ProblemType
	until   time.Time
}

func (n *hiccupingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/v1/claims/batch" {
		return n.listingNode.RoundTrip(r)
	}
	var batch struct{ Claims []client.Request }
	if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
		return nil, err
	}
	var results []string
	for _, c := range batch.Claims {
		if c.Subject == "hiccup" && time.Now().Before(n.until) {
			results = append(results, fmt.Sprintf(`{"status":"refused","error":{"type":%q,"status":%d,"detail":"not now"}}`, n.problem, n.problem.Status()))
		} else {
			results = append(results, `{"status":"stored"}`)
		}
	}
	w := httptest.NewRecorder()
	_, err := fmt.Fprintf(w, `{"results":[%s]}`, strings.Join(results, ","))
	return w.Result(), err
}

func TestAnItemThatIsRefusedForNowIsNoBadInput(t *testing.T) {
	for _, c := range []struct {
		problem                 client.ProblemType
		lasts                   time.Duration
		stored, refused, forNow int
		stops                   bool
	}{
		{client.ProblemUnkept, 4 * time.Second, 3, 0, 0, false},
		{client.ProblemUnkept, time.Hour, 2, 0, 0, true},
		{client.ProblemDiskFull, time.Hour, 2, 1, 1, false},
		{client.ProblemUndecided, 4 * time.Second, 2, 1, 1, false},
		{client.ProblemPoolFull, time.Hour, 2, 1, 1, false},
		{client.ProblemInvalid, time.Hour, 2, 1, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			const line = `{"kind":"observe","subject":%q,"verdict":"v"}` + "\n"
			source, err := Open("-", strings.NewReader(fmt.Sprintf(line+line+line, "a", "hiccup", "b")), Options{Author: Mine})
			if err != nil {
				t.Fatal(err)
			}
			node := &hiccupingNode{problem: c.problem, until: time.Now().Add(c.lasts)}
			im := Import{OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}, OnWait: func(string) {}}
			err = im.Publish(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: node})), source)
			if client.Temporary(err) != c.stops || im.Summary.Stored != c.stored || im.Summary.Refused != c.refused || im.RefusedForNow != c.forNow {
				t.Errorf("%s for %v: %+v, %d for now, %v", c.problem, c.lasts, im.Summary, im.RefusedForNow, err)
			}
		})
	}
}

func TestNoLineOvertakesAResolveThatIsRefusedForNow(t *testing.T) {
	requests := []RawRequest{[]byte(request), []byte(`{"kind":"resolve","subject":"hiccup","finding":"f","line":"2"}`), []byte(request)}
	for lasts, want := range map[time.Duration]string{4 * time.Second: "stored,stored,stored", time.Hour: "stored,,"} {
		synctest.Test(t, func(t *testing.T) {
			node, im := &hiccupingNode{problem: client.ProblemUndecided, until: time.Now().Add(lasts)}, Import{OnWait: func(string) {}}
			results, err := im.publishRound(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: node})), requests)
			if got := fmt.Sprintf("%s,%s,%s", results[0].Status, results[1].Status, results[2].Status); got != want || client.Temporary(err) != (lasts == time.Hour) {
				t.Errorf("refused for %v: %s, with %v", lasts, got, err)
			}
		})
	}
}

func TestAnImpatientImportDoesNotWaitOutARefill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, began := &refillingNode{until: time.Now().Add(10 * time.Minute)}, time.Now()
		im := Import{OnWait: func(string) {}, Impatient: true}
		_, err := im.publishBatch(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: node})), []RawRequest{[]byte(request)})
		if !client.Temporary(err) || time.Since(began) > client.DefaultRetryFor {
			t.Errorf("%v after %v", err, time.Since(began))
		}
	})
}
