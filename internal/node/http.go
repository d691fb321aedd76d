package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// On stopping, requests get drainTime to finish by themselves. Then their
	// contexts end, which closes event streams, and at closeTime their sockets.
	drainTime = 250 * time.Millisecond
	closeTime = 2 * time.Second
)

// startHTTP serves the API and, if the settings ask for it, the metrics alone on a second address.
func (n *node) startHTTP() (stop func(), err error) {
	stopAPI, err := serveHTTP(n.settings.API, n.tls, n.gate, n.Log)
	if err != nil {
		return nil, fmt.Errorf("serving the API: %w", err)
	}
	if n.settings.Metrics == "" {
		return stopAPI, nil
	}
	public := http.NewServeMux()
	public.Handle("GET /metrics", n.gate)
	public.Handle("GET /healthz", n.gate)
	stopMetrics, err := serveHTTP(n.settings.Metrics, nil, public, n.Log)
	if err != nil {
		stopAPI()
		return nil, fmt.Errorf("serving metrics: %w", err)
	}
	return func() { stopMetrics(); stopAPI() }, nil
}

// serveHTTP serves until stop, which may be called more than once. There is no
// overall read or write timeout, because streams and exports have no length:
// the API sets deadlines for each request.
func serveHTTP(address string, secure *tls.Config, handler http.Handler, log *slog.Logger) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	requests, endRequests := context.WithCancel(context.Background())
	server := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return requests },
		ConnState:         newConnections(connectionLimit()).track,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			log.Error("no longer serving HTTP", "address", address, "cause", err)
		}
	}()
	return sync.OnceFunc(func() {
		defer endRequests()
		defer time.AfterFunc(drainTime, endRequests).Stop()
		patience, cancel := context.WithTimeout(context.Background(), closeTime)
		defer cancel()
		if server.Shutdown(patience) != nil {
			_ = server.Close() // it reports only on the listener, which is closed
		}
	}), nil
}
