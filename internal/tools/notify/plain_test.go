package notify

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

// restartingProxy ends its first stream at once, and then says to wait.
type restartingProxy struct{ calls []time.Time }

func (p *restartingProxy) RoundTrip(*http.Request) (*http.Response, error) {
	p.calls = append(p.calls, time.Now())
	status := []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusUnauthorized}[len(p.calls)-1]
	header := http.Header{"Retry-After": {"60"}, "Content-Type": {"text/event-stream"}}
	return &http.Response{StatusCode: status, Header: header, Body: io.NopCloser(strings.NewReader("id: 0\n\n"))}, nil
}

func TestAWatchWithNoFileWaitsAsLongAsItIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := new(restartingProxy)
		p := Pager{Node: client.New("http://node", "", client.HTTPClient(&http.Client{Transport: proxy})), Waiting: func(error) {}}
		if err := p.RunPlain(t.Context(), "", func() {}); client.StatusCode(err) != http.StatusUnauthorized {
			t.Fatal(err)
		}
		if waited := proxy.calls[2].Sub(proxy.calls[1]); waited < time.Minute {
			t.Errorf("it waited %v", waited)
		}
	})
}

// formerNode is of release 0.5.0, which refuses a parameter that it does not know.
type formerNode struct{}

func (formerNode) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := http.StatusOK, "id: 0\n\nid: 1\ndata: {\"id\":\"a\"}\n\n"
	if r.URL.Query().Has("rivals") {
		status, body = http.StatusUnprocessableEntity, `{"type":"urn:echomem:invalid","detail":"rivals: is unknown","field":"rivals"}`
	}
	return &http.Response{StatusCode: status, Header: http.Header{"Content-Type": {"text/event-stream"}}, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestAWatchWithNoFileDoesWithoutRivalsOnAFormerNode(t *testing.T) {
	var told string
	p := Pager{Node: client.New("http://node", "", client.HTTPClient(&http.Client{Transport: formerNode{}})), Limit: 1}
	p.Deliver = func(r Report) error { told = r.ID; return nil }
	if err := p.RunPlain(t.Context(), "", func() {}); err != nil || told != "a" {
		t.Errorf("it told of %q, and ended with %v", told, err)
	}
}
