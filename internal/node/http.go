package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"

	"tallowreach.example/echomem/internal/api"
	"tallowreach.example/echomem/internal/httpserver"
)

// startHTTP serves the API and, if the settings ask for it, the metrics alone on a second address.
func (n *node) startHTTP() (stop func(), err error) {
	stopAPI, err := serveHTTP(n.settings.API, n.tls.config(), n.gate, n.Log)
	if err != nil {
		return nil, fmt.Errorf("serving the API: %w", err)
	}
	if n.settings.Metrics == "" {
		return stopAPI, nil
	}
	public := http.NewServeMux()
	public.Handle("GET /metrics", n.gate)
	public.Handle("GET /healthz", n.gate)
	public.Handle("GET /readyz", n.gate)
	stopMetrics, err := serveHTTP(n.settings.Metrics, nil, public, n.Log)
	if err != nil {
		stopAPI()
		return nil, fmt.Errorf("serving metrics: %w", err)
	}
	return func() { stopMetrics(); stopAPI() }, nil
}

// serveHTTP serves until stop, which may be called more than once.
func serveHTTP(address string, secure *tls.Config, handler http.Handler, log *slog.Logger) (stop func(), err error) {
	listener, err := api.Listen(address)
	if err != nil {
		return nil, err
	}
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	return httpserver.Serve(listener, httpserver.Config{
		Handler: handler, Busiest: api.PublishPath, Connections: httpserver.ConnectionLimit(), Log: log,
	}), nil
}
