package api

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/store"
)

// routePublic registers the calls that need no token. None shows any claim's content.
func (s *server) routePublic() {
	public := func(id, path, summary string, gives content, handler func(*call) error) {
		r := route{id: id, method: http.MethodGet, path: path, summary: summary, gives: map[int]content{http.StatusOK: gives}}
		handle(s, r, func(c *call, _ *struct{}) error { return handler(c) })
	}

	public("get-health", "/healthz", "Say whether the node is up", jsonOf[client.Health](s), func(c *call) error {
		c.tellTime(s.Mesh.Now())
		if err := s.Store.Err(); err != nil {
			return err
		}
		if err := s.Store.Unwritable(); err != nil && !errors.Is(err, store.ErrFull) {
			return err
		}
		return c.reply(http.StatusOK, client.Health{State: stateOf(c.peers), Reason: whyNoReads(c.peers), CatchUp: catchUpOf(client.Refill, c.peers.Refill)})
	})

	public("get-readiness", "/readyz", "Say whether the node answers reads", jsonOf[client.Health](s), func(c *call) error {
		c.writer.Header().Set("Cache-Control", "no-store")
		c.stale, c.peers.Held = false, false // all nodes are held together, and a balancer must go on passing publishes and the restore
		if err := cmp.Or(s.Store.Err(), c.mayRead()); err != nil {
			return err
		}
		return c.reply(http.StatusOK, client.Health{State: client.Ready})
	})

	// A compressor would cost each node more memory than all the metrics do.
	scrape := promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 8})
	public("get-metrics", "/metrics", "Read Prometheus metrics", contentOf[string](s, textType), func(c *call) error {
		scrape.ServeHTTP(c.writer, c.request)
		return nil
	})

	document := sync.OnceValues(s.document)
	public("get-openapi", "/openapi.json", "Read this document", jsonOf[map[string]any](s), func(c *call) error {
		text, err := document()
		if err == nil {
			c.start(http.StatusOK, jsonType)
			_, err = c.Write(text)
		}
		return err
	})
}

// tellTime gives the time by which the node dates claims.
func (c *call) tellTime(now time.Time) {
	c.writer.Header().Set(client.TimeHeader, now.UTC().Format(time.RFC3339Nano))
	c.writer.Header().Set("Cache-Control", "no-store")
}

// IsPage reports whether a request is for the page or one of its files.
func IsPage(r *http.Request) bool {
	return r.URL.Path == "/" || r.URL.Path == "/index.html" || strings.HasPrefix(r.URL.Path, "/page/")
}
