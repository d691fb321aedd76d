package importer

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"tallowreach.example/echomem/client"
)

const (
	request = `{"kind":"observe","subject":"café","verdict":"v"}`
	report  = `{"version": "2.1.0",
"runs": [{"properties": {"imageName": "app"}, "automationDetails": {"guid": "G"}, "tool": {"driver": {"name": "T", "rules": [{"id": "R", "name": "café"}]}}, "results": [{"ruleId": "R", "message": {"text": "m"}}, {"kind": "pass"}]}]}`
)

func list(text string) (requests []string, summary Summary, err error) {
	source, err := Open("-", strings.NewReader(text), Options{})
	if err != nil {
		return nil, summary, err
	}
	im := Import{OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	err = im.List(source, func(request json.RawMessage) error {
		requests = append(requests, string(request))
		return nil
	})
	return requests, im.Summary, err
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	for clean, want := range map[string][]string{
		request + "\n" + request: {request, request},
		report:                   {`{"kind":"observe","run":"g","key":"g","method":"t","subject":"app t R","verdict":"reported","body":"café"}`},
	} {
		utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
		if err != nil {
			t.Fatal(err)
		}
		for _, saved := range []string{clean, "\ufeff" + clean, utf16, "\n \n" + strings.ReplaceAll(clean, "\n", "\r\n\r\n") + "\r\n"} {
			got, summary, err := list(saved)
			if err != nil || summary.Refused != 0 || !reflect.DeepEqual(got, want) {
				t.Errorf("%q: got %q, %+v, %v", saved, got, summary, err)
			}
		}
	}
}

func TestBadLinesAreNamedAndTheRestKept(t *testing.T) {
	got, summary, err := list(strings.Join([]string{
		`{"kind":`, "", request, "7", "{\"subject\":\"caf\xe9\"}", `{"body":"` + strings.Repeat("x", maxLine) + `"}`, request,
	}, "\n"))
	if err != nil || len(got) != 2 {
		t.Fatalf("got %d requests, %v", len(got), err)
	}
	want := []Refusal{
		{"-", "line 1", "not valid JSON: unexpected end of JSON input"}, {"-", "line 4", "not a JSON object"},
		{"-", "line 5", errNotUTF8.Error()}, {"-", "line 6", "longer than the limit of 4 MiB"},
	}
	if !reflect.DeepEqual(summary.Errors, want) {
		t.Errorf("got %v, want %v", summary.Errors, want)
	}
}

func TestOtherFilesAreRefusedWhole(t *testing.T) {
	for text, want := range map[string]string{
		"[\n" + request + ",\n" + request + "\n]":                 "JSON array",
		"{\n\"kind\": \"observe\"\n}":                             "spans several lines",
		request + "\r" + request:                                  "carriage return",
		"\x1f\x8b\x08\x00":                                        "compressed",
		`{"format":"echomem-export","version":1}`:                 "echomem restore",
		"==1==ERROR: AddressSanitizer: SEGV on unknown address\n": "--project",
		strings.Repeat("#1 NEW cov: 7\n", 9000):                   "--project",
		report[:60]:                                               "line 2: not valid JSON",
		strings.Replace(report, "café", "\xe9", 1):                "line 2: not UTF-8",
	} {
		if got, _, err := list(text); len(got) > 0 || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestAFileIsNotReadAsAnotherKind(t *testing.T) {
	const quoting = `{"kind":"observe","subject":"s","body":"src/a.c:1:2: runtime error: division by zero"}`
	if got, _, err := list(quoting); err != nil || len(got) != 1 || got[0] != quoting {
		t.Errorf("a request that quotes a sanitizer: got %q, %v", got, err)
	}
	for _, options := range []Options{{Project: "p"}, {Method: "m"}, {Roots: []string{"/"}}, {Suppressed: true}} {
		if _, err := Open("-", strings.NewReader(quoting), options); err == nil || !strings.Contains(err.Error(), "JSON Lines") {
			t.Errorf("JSON Lines with %+v: %v", options, err)
		}
	}
	late := strings.Repeat(`{"step":1}`+"\n\x00\xff\n", 20_000) + "src/a.c:1:2: runtime error: division by zero\n"
	if source, err := Open("-", strings.NewReader(late), Options{Author: Mine, Project: "p"}); err != nil || source.Format != Sanitizer || source.Total != 1 {
		t.Errorf("a report after much output: got %+v, %v", source, err)
	}
}

// timeless is a node that does not say what time it is.
func timeless(node http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			node(w, r)
		}
	}
}

func TestAByteLimitIsWaitedOut(t *testing.T) {
	var bodies []string
	node := httptest.NewServer(timeless(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bodies = append(bodies, string(body)); len(bodies) == 1 {
			w.WriteHeader(http.StatusTooManyRequests)
			_, _ = io.WriteString(w, `{"detail":"past the limit"}`)
			return
		}
		_, _ = io.WriteString(w, `{"results":[{"status":"stored"}]}`)
	}))
	defer node.Close()
	source, err := Open("-", strings.NewReader(request), Options{Author: Mine})
	if err != nil {
		t.Fatal(err)
	}
	var cause string
	im := Import{OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}, OnWait: func(c string) { cause = c }}
	err = im.Publish(t.Context(), client.New(node.URL, "token"), source)
	if err != nil || im.Summary.Stored != 1 || cause != "past the limit" {
		t.Errorf("got %+v, %v, after waiting for %q", im.Summary, err, cause)
	}
	if len(bodies) != 2 || bodies[0] != bodies[1] {
		t.Errorf("the attempts name different claims: %q", bodies)
	}
}

func TestAFailedImportCountsWhatWasAnswered(t *testing.T) {
	node := httptest.NewServer(timeless(func(w http.ResponseWriter, r *http.Request) {
		var batch struct{ Claims []any }
		_ = json.NewDecoder(r.Body).Decode(&batch)
		if len(batch.Claims) < client.MaxBatch {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		_, _ = io.WriteString(w, `{"results":[`+strings.Repeat(`{"status":"stored"},`, client.MaxBatch-1)+`{"status":"stored"}]}`)
	}))
	defer node.Close()
	source, err := Open("-", strings.NewReader(strings.Repeat(request+"\n", 2*client.MaxBatch+1)), Options{Author: Mine})
	if err != nil {
		t.Fatal(err)
	}
	receipts := 0
	im := Import{OnClaim: func(Receipt) { receipts++ }, OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	err = im.Publish(t.Context(), client.New(node.URL, "token", client.RetryFor(0)), source)
	if err == nil || !strings.Contains(err.Error(), "line 2001") || im.Summary.Published != 2000 || receipts != 2000 {
		t.Errorf("published %d, with %d receipts: %v", im.Summary.Published, receipts, err)
	}
}

func TestAnImportIsNotBackBeforeRetryAfter(t *testing.T) {
	var came []time.Time
	node := httptest.NewServer(timeless(func(w http.ResponseWriter, _ *http.Request) {
		if came = append(came, time.Now()); len(came) == 1 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(w, `{"results":[{"status":"stored"}]}`)
	}))
	defer node.Close()
	_, err := new(Import).publishBatch(t.Context(), client.New(node.URL, "token"), []json.RawMessage{json.RawMessage(request)})
	if err != nil || came[1].Sub(came[0]) < time.Second {
		t.Errorf("it came at %v: %v", came, err)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(request + "\r\n\n{")
	f.Add(report)
	f.Fuzz(func(t *testing.T, text string) {
		requests, _, _ := list(text)
		for _, request := range requests {
			if !json.Valid([]byte(request)) {
				t.Errorf("%q would spoil its batch", request)
			}
		}
	})
}
