package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// scripted answers the nth request with the nth handler. It gives no time.
func scripted(t *testing.T, script ...http.HandlerFunc) *client.Client {
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			return
		}
		n := int(calls.Add(1))
		if n > len(script) {
			t.Errorf("request %d was not expected", n)
			return
		}
		script[n-1](w, r)
	}))
	t.Cleanup(func() {
		server.Close()
		if int(calls.Load()) != len(script) {
			t.Errorf("%d requests, want %d", calls.Load(), len(script))
		}
	})
	return client.New(server.URL, "token")
}

func say(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

var observation = client.Request{Kind: client.Observe, Subject: "s", Verdict: "v"}

func TestEveryAttemptSendsTheSameClaim(t *testing.T) {
	bodies := make(chan string, 4)
	record := func(then http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			bodies <- string(body)
			then(w, r)
		}
	}
	c := scripted(t, record(hangUp), record(say(429, "{}")), record(say(503, "{}")), record(say(202, `{"status":"local"}`)))
	got, err := c.Publish(t.Context(), observation)
	if err != nil || got.Status != client.Local || got.Count != nil {
		t.Fatalf("got %+v, %v", got, err)
	}
	first := <-bodies
	if !strings.Contains(first, `"default_at":`) {
		t.Errorf("the time is not pinned: %s", first)
	}
	for range 3 {
		if again := <-bodies; again != first {
			t.Errorf("a retry sent %s after %s", again, first)
		}
	}
}

func TestRetryAfterIsHonoured(t *testing.T) {
	busy := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Retry-After", "1")
		say(507, "{}")(w, r)
	}
	c := scripted(t, busy, say(201, `{"status":"stored"}`))
	start := time.Now()
	if _, err := c.Publish(t.Context(), observation); err != nil || time.Since(start) < time.Second {
		t.Errorf("%v after %v", err, time.Since(start))
	}
}

func TestWhatIsNotRetried(t *testing.T) {
	c := scripted(t, say(422, `{"field":"kind","detail":"kind: is wrong"}`), say(503, "<html>"))
	_, err := c.Publish(t.Context(), observation)
	if p, ok := errors.AsType[*client.Problem](err); !ok || p.Field != "kind" || p.Status != 422 {
		t.Errorf("got %v", err)
	}
	if _, err := c.With(client.RetryFor(0)).Publish(t.Context(), observation); client.StatusCode(err) != 503 {
		t.Errorf("got %v", err)
	}
}

func TestTextIsNeverAltered(t *testing.T) {
	_, err := scripted(t).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "s", Body: "caf\xe9"})
	if err == nil || !strings.Contains(err.Error(), "body") {
		t.Errorf("got %v", err)
	}
}

func TestRawBatchIsPinnedAndOtherwiseUntouched(t *testing.T) {
	c := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		var sent struct{ Claims []json.RawMessage }
		if err := json.NewDecoder(r.Body).Decode(&sent); err != nil {
			t.Error(err)
			return
		}
		if s := string(sent.Claims[0]); !strings.Contains(s, `"default_at":"2`) || !strings.Contains(s, `"odd":"\ud800"`) {
			t.Errorf("sent %s", s)
		}
		if string(sent.Claims[1]) != `{"at":"then"}` || string(sent.Claims[2]) != "7" {
			t.Errorf("sent %s", sent.Claims[1:])
		}
		say(200, `{"results":[{},{},{"status":"refused","error":{"status":422}}]}`)(w, r)
	})
	results, err := c.PublishBatchJSON(t.Context(), []json.RawMessage{[]byte(`{"odd":"\ud800"}`), []byte(`{"at":"then"}`), []byte("7")})
	if err != nil || results[2].Status != client.Refused || results[2].Error.Status != 422 {
		t.Errorf("got %+v, %v", results, err)
	}
}

func TestRawBatchPinsOnlyWhatHasNoTime(t *testing.T) {
	pin := regexp.MustCompile(`"default_at":"2[^"]*"`)
	for request, want := range map[string]string{
		`{}`: `{PIN}`,
		` { "at": null, "a": {"at": 1}, "default_at": null } `: `{"a":{"at":1},PIN}`,
		`{"a":1,"default_at":"then"}`:                          `{"a":1,"default_at":"then"}`,
		`{"\u0061t":"then"}`:                                   `{"\u0061t":"then"}`,
	} {
		c := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			var sent struct{ Claims []json.RawMessage }
			if err := json.NewDecoder(r.Body).Decode(&sent); err != nil || pin.ReplaceAllString(string(sent.Claims[0]), "PIN") != want {
				t.Errorf("%s was sent as %s, %v", request, sent.Claims, err)
			}
			say(200, `{"results":[{}]}`)(w, r)
		})
		if _, err := c.PublishBatchJSON(t.Context(), []json.RawMessage{[]byte(request)}); err != nil {
			t.Error(err)
		}
	}
}

func TestPagingGoesPastAnEmptyPage(t *testing.T) {
	c := scripted(t, say(200, `{"findings":[{"id":"1"}],"next":"a"}`), say(200, `{"findings":[],"next":"b"}`),
		func(w http.ResponseWriter, r *http.Request) {
			say(200, fmt.Sprintf(`{"findings":[{"id":%q}]}`, r.FormValue("after")+r.FormValue("subject")))(w, r)
		})
	var ids []string
	for f, err := range c.AllFindings(t.Context(), client.FindingQuery{Subject: "&=+ #"}) {
		if err != nil {
			t.Fatal(err)
		}
		ids = append(ids, f.ID)
	}
	if !slices.Equal(ids, []string{"1", "b&=+ #"}) {
		t.Errorf("got %q", ids)
	}
}

func TestStreamResumesAfterItsLastWholeEvent(t *testing.T) {
	from := func(want string, status int, body string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if got := r.Header.Get("Last-Event-ID"); got != want {
				t.Errorf("resumed from %q, want %q", got, want)
			}
			say(status, body)(w, r)
		}
	}
	c := scripted(t,
		from("", 200, "id: 0\n\n"),
		from("0", 200, "id: 0\n\n:\n\nid: 1\ndata: {\"id\":\"a\"}\n\nid: 2\ndata: {\"id\":\"b\"}\n"),
		from("1", 503, "{}"),
		from("1", 200, "id: 1\n\nid: 2\ndata: {\"id\":\"b\"}\n\n"),
		from("2", 410, "{}"))
	feed, err := c.Feed(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	for _, want := range []string{"a", "b"} {
		if event, err := feed.Next(); err != nil || event.ID != want {
			t.Fatalf("got %+v, %v; want %s", event, err, want)
		}
	}
	if _, err := feed.Next(); client.StatusCode(err) != http.StatusGone {
		t.Errorf("got %v", err)
	}
}

func TestUndecodedEventsComeInBatches(t *testing.T) {
	c := scripted(t, say(200, "id: 0\n\nid: 1\ndata: {\"id\":\"a\"}\n\n:\n\nid: 2\ndata: {}\n\n"))
	feed, err := c.With(client.RetryFor(0)).Feed(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	for _, want := range []struct {
		data, position string
		buffered       bool
	}{{`{"id":"a"}`, "1", true}, {"", "1", true}, {"{}", "2", false}} {
		data, err := feed.NextJSON()
		if err != nil || string(data) != want.data || feed.LastEventID() != want.position || feed.Buffered() != want.buffered {
			t.Fatalf("got %q at %q, buffered %v, %v; want %+v", data, feed.LastEventID(), feed.Buffered(), err, want)
		}
	}
	if data, err := feed.NextJSON(); data != nil || !client.Temporary(err) {
		t.Errorf("at the end: %q, %v", data, err)
	}
}

func TestCancellingInterruptsAStream(t *testing.T) {
	c := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		say(200, "id: 0\n\n")(w, r)
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	ctx, cancel := context.WithCancel(t.Context())
	feed, err := c.Feed(ctx, "")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(10*time.Millisecond, cancel)
	if _, err := feed.Next(); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestACutExportIsAnError(t *testing.T) {
	c := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		say(200, "{}\n")(w, r)
		w.(http.Flusher).Flush()
		hangUp(w, r)
	})
	if err := c.Export(t.Context(), io.Discard); err == nil {
		t.Error("no error")
	}
}

func TestRawBatchKeepsARepeatedNameForTheNodeToRefuse(t *testing.T) {
	const request = `{"kind":"relay","subject":"s","verdict":"v","kind":"observe"}`
	c := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		var sent struct{ Claims []json.RawMessage }
		if err := json.NewDecoder(r.Body).Decode(&sent); err != nil || string(sent.Claims[0]) != request {
			t.Errorf("sent %s, %v", sent.Claims, err)
		}
		say(200, `{"results":[{}]}`)(w, r)
	})
	if _, err := c.PublishBatchJSON(t.Context(), []json.RawMessage{[]byte(request)}); err != nil {
		t.Error(err)
	}
}

func TestFirstFindingsAsksOnlyForWhatItStillLacks(t *testing.T) {
	page := func(query, reply string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery != query {
				t.Errorf("asked for %s, want %s", r.URL.RawQuery, query)
			}
			say(200, reply)(w, r)
		}
	}
	c := scripted(t,
		page("after=a&limit=3", `{"findings":[{"id":"1"}],"next":"b"}`),
		page("after=b&limit=2", `{"findings":[],"next":"c"}`),
		page("after=c&limit=2", `{"findings":[{"id":"2"},{"id":"3"}],"next":"d","roster":5}`))
	got, err := c.FirstFindings(t.Context(), client.FindingQuery{Limit: 3, After: "a"})
	want := []client.Finding{{ID: "1"}, {ID: "2"}, {ID: "3"}}
	if err != nil || !slices.Equal(got.Findings, want) || got.Next != "d" || got.Roster != 5 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestManyRecordsTakeSeveralCalls(t *testing.T) {
	take := func(n int, status client.ClaimStatus) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			var given client.Records
			if err := json.NewDecoder(r.Body).Decode(&given); err != nil || len(given.Records) != n {
				t.Errorf("a call had %d records, want %d: %v", len(given.Records), n, err)
			}
			say(200, fmt.Sprintf(`{"added":%d,"status":%q}`, n, status))(w, r)
		}
	}
	c := scripted(t, take(1000, client.Stored), take(1, client.Local))
	got, err := c.AddAllRecords(t.Context(), slices.Repeat([][]byte{{1}}, 1001))
	if want := (client.RecordsAdded{Added: 1001, Status: client.Local}); err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}
