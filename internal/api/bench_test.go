package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query/watch"
)

// sink is a connection that costs nothing, so that the benchmarks time the handler and the store alone.
type sink struct {
	header http.Header
	status int
}

func (s *sink) Header() http.Header         { return s.header }
func (s *sink) WriteHeader(status int)      { s.status = status }
func (s *sink) Write(p []byte) (int, error) { return len(p), nil }

func BenchmarkHandlers(b *testing.B) {
	n := newTestNode(b)
	request := observe("pkg:example/parser@1.4.2 heap overflow in read_header", "exploitable", client.Evidence{URI: "s3://crashes/1", SHA256: strings.Repeat("ab", 32)})
	request.Body = strings.Repeat("a line of a stack trace\n", 20)
	id := n.publish(n.ann, request).ID
	batch := toJSON(batchRequest{slices.Repeat([]client.Request{request}, 100)})
	for _, c := range []struct{ name, method, path, body string }{
		{"claim", http.MethodGet, "/v1/claims/" + id, ""},
		{"findings", http.MethodGet, "/v1/findings?prefix=pkg", ""},
		{"publish", http.MethodPost, "/v1/claims", toJSON(request)},
		{"batch-of-100", http.MethodPost, "/v1/claims/batch", batch},
	} {
		b.Run(c.name, func(b *testing.B) {
			r := httptest.NewRequest(c.method, c.path, strings.NewReader(c.body))
			r.Header.Set("Authorization", "Bearer "+n.keys["ann"].Token)
			b.ReportAllocs()
			for b.Loop() {
				r.Body = io.NopCloser(strings.NewReader(c.body))
				w := sink{header: http.Header{}}
				n.server.ServeHTTP(&w, r)
				if w.status > http.StatusCreated {
					b.Fatal(w.status)
				}
			}
		})
	}
}

func BenchmarkFeedEvent(b *testing.B) {
	event := watch.FeedEvent{Count: 3}
	var out bytes.Buffer
	b.Run("by-hand", func(b *testing.B) {
		var box outbox
		for b.Loop() {
			box.empty()
			must(0, encodeFeedEvents(&box, []watch.FeedEvent{event}, nil))
		}
	})
	b.Run("by-reflection", func(b *testing.B) {
		for b.Loop() {
			out.Reset()
			out.WriteString("id: " + string(event.AppendEventID(nil)) + "\ndata: ")
			must(0, writeLine(&out, client.FeedEvent{ID: event.ID.String(), Count: event.Count}))
		}
	})
}
