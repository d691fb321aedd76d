package client_test

import (
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

func withHeader(name, value string, then http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(name, value)
		then(w, r)
	}
}

func TestALongListCoversOnlyAsMuchAsItsLeastPage(t *testing.T) {
	pages := func() *client.Client {
		return scripted(t,
			withHeader(client.ConnectedHeader, "1/2", say(200, `{"next":"n","connected":1,"roster":2,"synced_at":"2031-01-01T00:00:00Z"}`)),
			withHeader(client.ConnectedHeader, "2/2", say(200, `{"connected":2,"roster":2,"synced_at":"2032-01-01T00:00:00Z"}`)))
	}
	if page, err := pages().FirstFindings(t.Context(), client.FindingQuery{Limit: 5}); err != nil || !page.Partial() || page.SyncedAt.Year() != 2031 {
		t.Errorf("the findings cover %v: %v", page.View, err)
	}
	if page, err := pages().FirstClaims(t.Context(), client.ClaimQuery{Limit: 5}); err != nil || !page.Covered.Partial() {
		t.Errorf("the claims cover %v: %v", page.Covered, err)
	}
}

func TestAPurgeWhoseReplyIsLostSaysSo(t *testing.T) {
	if _, err := scripted(t, hangUp).PurgePending(t.Context(), "token", ""); !client.Temporary(err) || !strings.Contains(err.Error(), "may or may not") {
		t.Errorf("got %v", err)
	}
}

func TestATransferThatBreaksMidwayMayBeTriedAgain(t *testing.T) {
	const line = `{"status":"accepted"}` + "\n"
	for _, cut := range []http.HandlerFunc{withHeader("Content-Length", "999", say(200, line)), withHeader(client.LinesHeader, "2", say(200, line))} {
		if err := scripted(t, cut).Export(t.Context(), io.Discard); !client.Temporary(err) {
			t.Errorf("an export got %v", err)
		}
		if results, err := scripted(t, cut, withHeader(client.LinesHeader, "1", say(200, line))).ImportPiece(t.Context(), nil); err != nil || len(results) != 1 {
			t.Errorf("an import got %v: %v", results, err)
		}
	}
}

func TestWhatJSONCannotCarryIsRefusedAlone(t *testing.T) {
	text, number := observation, observation
	text.Body, number.Confidence = "\xff", new(math.NaN())
	results, err := scripted(t, say(200, `{"results":[{"id":"a"},{"id":"b"}]}`)).PublishBatch(t.Context(), []client.Request{observation, text, observation, number})
	if err != nil || results[0].ID != "a" || results[1].Error.Field != "body" || results[2].ID != "b" || results[3].Status != client.Refused {
		t.Errorf("got %v: %v", results, err)
	}
}

func TestRetryAfterMayBeADate(t *testing.T) {
	_, err := scripted(t, withHeader("Retry-After", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), say(503, ""))).With(client.RetryFor(0)).Status(t.Context())
	if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.RetryAfter.Round(time.Hour) != time.Hour {
		t.Errorf("got %#v", err)
	}
}

func TestAReplyThatEndsEarlyIsTriedAgain(t *testing.T) {
	results, err := scripted(t, say(200, ` {"results":[{"id"`), say(200, `{"results":[{"id":"a"}]}`)).PublishBatch(t.Context(), []client.Request{observation})
	if err != nil || results[0].ID != "a" {
		t.Errorf("got %v: %v", results, err)
	}
}

func TestNoTextOfARequestIsAltered(t *testing.T) {
	for field := range reflect.TypeFor[client.Request]().Fields() {
		if field.Type.Kind() != reflect.String {
			continue
		}
		request := observation
		reflect.ValueOf(&request).Elem().FieldByName(field.Name).SetString("caf\xe9")
		if _, err := scripted(t).Publish(t.Context(), request); err == nil || !strings.Contains(err.Error(), "UTF-8") {
			t.Errorf("%s gives %v", field.Name, err)
		}
	}
}

func TestNothingIsKeptOfAReplyThatEndedEarly(t *testing.T) {
	status, err := scripted(t, say(200, `{"reason":"it is catching up","claims":`), say(200, `{"state":"ready"}`)).Status(t.Context())
	if err != nil || status.Reason != "" {
		t.Errorf("got %+v: %v", status, err)
	}
}

func TestTheNodesTimeIsHeardThroughAProxyThatRoutesOnlyV1(t *testing.T) {
	for _, noRoute := range []int{http.StatusNotFound, http.StatusServiceUnavailable} {
		routes := http.NewServeMux()
		routes.Handle("/", say(noRoute, ""))
		routes.Handle("/v1/status", withHeader(client.TimeHeader, time.Now().Add(-time.Hour).Format(time.RFC3339), say(200, "{}")))
		proxy := httptest.NewServer(routes)
		defer proxy.Close()
		if ahead, err := client.New(proxy.URL, "token", client.RetryFor(0)).ClockAhead(t.Context()); err != nil || ahead.Round(time.Hour) != time.Hour {
			t.Errorf("after a %d the clock is %v ahead: %v", noRoute, ahead, err)
		}
	}
}
