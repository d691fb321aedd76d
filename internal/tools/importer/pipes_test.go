package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/publish"
)

// A listingNode keeps what it is sent, and lists it. The token is the agent's name.
type listingNode struct {
	claims []client.Claim
	down   atomic.Bool
	timed  int // the requests that had an at
}

func (n *listingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if n.down.Load() {
		return nil, io.ErrClosedPipe
	}
	w, agent := httptest.NewRecorder(), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	answer := map[string]any{"agent": agent, "claims": n.claims}
	if r.URL.Path == "/v1/status" {
		delete(answer, "claims")
	} else if r.Method == http.MethodPost {
		var batch struct{ Claims []client.Request }
		if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
			return nil, err
		}
		var results []client.Claim
		for _, request := range batch.Claims {
			c := client.Claim{ID: fmt.Sprintf("%04d", len(n.claims)), Kind: request.Kind, Agent: agent, Run: request.Run, Key: request.Key, At: cmp.Or(request.At, request.DefaultAt), Status: client.Stored}
			c.Subject, c.Verdict = request.Subject, request.Verdict
			if !request.At.IsZero() {
				n.timed++
			}
			n.claims, results = append(n.claims, c), append(results, c)
		}
		answer = map[string]any{"results": results}
	}
	err := json.NewEncoder(w).Encode(answer)
	return w.Result(), err
}

func (n *listingNode) take(t *testing.T, agent, project string, file io.Reader) {
	t.Helper()
	source, err := Open("-", file, Options{Author: Mine, Project: project})
	if err == nil {
		im := Import{OnRefusal: func(r Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}}
		err = im.Publish(t.Context(), client.New("http://node.invalid", agent, client.HTTPClient(&http.Client{Transport: n})), source)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestWhatIsPipedIsDatedWhenItCame(t *testing.T) {
	const (
		line = `{"kind":"observe","subject":"s","verdict":"v"}` + "\n"
		a, b = "src/a.c:3:30: runtime error: division by zero\n", "src/b.c:3:30: runtime error: division by zero\n"
	)
	for _, c := range []struct {
		project string
		parts   []string // each followed by a pause
		pause   time.Duration
		want    string
	}{
		{"", []string{line + line, line}, time.Minute, "[0s 1µs 1m0s]"},
		{"p", []string{a, b}, time.Minute, "[0s 1m0s]"},
		{"p", []string{a, b, a}, time.Minute, "[2m0s 1m0s]"},
		{"p", []string{a}, 3 * time.Hour, "[2h0m0s]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			start, node := time.Now(), &listingNode{}
			out, in := io.Pipe()
			go func() {
				for _, part := range c.parts {
					_, _ = io.WriteString(in, part)
					time.Sleep(c.pause)
				}
				_ = in.Close()
			}()
			node.take(t, "ada", c.project, out)
			var got []time.Duration
			for _, claim := range node.claims {
				got = append(got, claim.At.Sub(start))
			}
			if fmt.Sprint(got) != c.want {
				t.Errorf("%q: dated %v, want %s", c.parts, got, c.want)
			}
		})
	}
}

func TestAPipedFaultStaysBeforeARetractionThoughItsNodeWasDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &listingNode{}
		node.down.Store(true)
		out, in := io.Pipe()
		go func() {
			_, _ = io.WriteString(in, "==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x1 in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n")
			time.Sleep(3 * time.Second)
			node.claims = append(node.claims, client.Claim{ID: "r", Kind: client.Retract, Agent: "ada", At: time.Now()})
			node.down.Store(false)
			time.Sleep(time.Minute)
			_ = in.Close()
		}()
		node.take(t, "ada", "p", out)
		if node.timed == 0 {
			t.Error("the fault has no at, so the node would move it past the retraction")
		}
	})
}

func TestAPartOfALogIsACopyAndAnotherRunIsNot(t *testing.T) {
	const list = "==7==ERROR: LeakSanitizer: detected memory leaks\n"
	leak := func(size int) string {
		return fmt.Sprintf("Direct leak of %d byte(s) in 1 object(s) allocated from:\n#0 0x55aa000010 in main a.c:3\n", size)
	}
	crash := func(pid int, address string) string {
		return fmt.Sprintf("==%d==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 %s in main a.c:3\nSUMMARY: AddressSanitizer: SEGV\n", pid, address)
	}
	race := func(address string) string {
		return "WARNING: ThreadSanitizer: data race (pid=1)\n  Write of size 4 at " + address + " by thread T2:\n    #0 worker a.c:2 (a+0x11)\n\n" +
			"  Previous write of size 4 at " + address + " by thread T1:\n    #0 worker a.c:2 (a+0x11)\n\nSUMMARY: ThreadSanitizer: data race a.c:2 in worker\n"
	}
	one, two := crash(7, "0x55aa000010"), crash(7, "0x55aa000020")
	for what, c := range map[string]struct {
		ada, bo string
		want    int
	}{
		"its id, with no sign of an end": {race("0x7ffc10"), race("0x7ffc10") + race("0x7ffd20"), 2},
		"the whole first":                {one + two, two, 1},
		"another list":                   {list + leak(8), list + leak(8) + list + leak(4), 2},
		"another process":                {one, one + crash(8, "0x55aa000020"), 2},
		"its id, loaded elsewhere":       {one, one + crash(7, "0x55bb000020"), 2},
		"its id, after it has ended":     {one, one + "==7==ABORTING\n" + two, 2},
	} {
		node := &listingNode{}
		node.take(t, "ada", "p", strings.NewReader(c.ada))
		node.take(t, "bo", "p", strings.NewReader(c.bo))
		owners, counted := map[string]string{}, map[string]bool{}
		for _, claim := range node.claims {
			owners[claim.Run] = cmp.Or(owners[claim.Run], claim.Agent)
			counted[owners[claim.Run]] = true
		}
		if len(counted) != c.want {
			t.Errorf("%s: counted %v, want %d", what, counted, c.want)
		}
	}
}

func TestAWholeLogStaysWithdrawnThoughItsStartCameFirst(t *testing.T) {
	const (
		leak  = "Direct leak of %d byte(s) in 1 object(s) allocated from:\n#0 0x55aa000010 in main a.c:3\n"
		start = "==7==ERROR: LeakSanitizer: detected memory leaks\n" + leak
	)
	node, whole := &listingNode{}, fmt.Sprintf(start+leak, 8, 4)
	node.take(t, "ada", "p", strings.NewReader(fmt.Sprintf(start, 8)))
	node.take(t, "bo", "p", strings.NewReader(whole))
	held := len(node.claims)
	node.take(t, "bo", "p", strings.NewReader(whole))
	for _, again := range node.claims[held:] {
		if !slices.ContainsFunc(node.claims[:held], func(c client.Claim) bool { return c.Agent == "bo" && c.Run == again.Key }) {
			t.Errorf("the key %q is no run that bo could have withdrawn", again.Key)
		}
	}
	if len(node.claims) == held {
		t.Error("the node was not asked")
	}
}

func TestPipedLinesArePublishedWhileThePipeIsOpen(t *testing.T) {
	const line = `{"kind":"observe","subject":"s","verdict":"v"}` + "\n"
	synctest.Test(t, func(t *testing.T) {
		out, in := io.Pipe()
		var published atomic.Int32
		go func() {
			for i, part := range []string{line, line + "\n" + line[:9], line[9:]} {
				_, _ = io.WriteString(in, part)
				time.Sleep(time.Second)
				if int(published.Load()) != i+1 {
					t.Errorf("%d of %d lines are published", published.Load(), i+1)
				}
			}
			_ = in.Close()
		}()
		source, err := Open("-", out, Options{Author: Mine})
		if err == nil {
			im := Import{OnRefusal: func(r Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}, OnClaim: func(Receipt) { published.Add(1) }}
			err = im.Publish(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: &listingNode{}})), source)
		}
		if err != nil {
			t.Error(err)
		}
	})
}

// A refillingNode refuses every publish until a time.
type refillingNode struct {
	listingNode
	until time.Time
}

func (n *refillingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if time.Now().After(n.until) {
		return n.listingNode.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_, err := fmt.Fprintf(w, `{"type":%q,"status":503,"detail":%q}`, client.ProblemUndecided, publish.ErrRefilling)
	return w.Result(), err
}

func TestAnImportWaitsOutARefill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, said := &refillingNode{until: time.Now().Add(10 * time.Minute)}, false
		im := Import{OnWait: func(string) { said = true }}
		requests := []json.RawMessage{[]byte(`{"kind":"observe","subject":"s","verdict":"v"}`)}
		_, err := im.publishBatch(t.Context(), client.New("http://node.invalid", "ada", client.HTTPClient(&http.Client{Transport: node})), requests)
		if err != nil || len(node.claims) != 1 || !said {
			t.Errorf("published %d, said that it waits: %t, %v", len(node.claims), said, err)
		}
	})
}
