package artifacts

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A server takes PUT and GET of its address and a hash. A user and password in that address are sent as basic authentication.
type server struct{ address *url.URL }

// web follows no redirect, so a node calls only the address that its operator named.
var web = &http.Client{
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: silenceLimit, Control: queueLittle}).DialContext,
		ForceAttemptHTTP2:   true,
		TLSHandshakeTimeout: silenceLimit,
		IdleConnTimeout:     time.Minute,
	},
}

// queueLittle keeps the kernel from taking minutes of an upload at once, which would look like silence.
func queueLittle(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 128<<10) })
}

func (s server) write(ctx context.Context, name string, data []byte, moved func()) error {
	reply, err := s.call(ctx, http.MethodPut, name, func(r *http.Request) {
		r.ContentLength = int64(len(data))
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(moving{bytes.NewReader(data), moved}), nil }
		r.Body, _ = r.GetBody()
	})
	if err != nil {
		return err
	}
	return reply.Close()
}

func (s server) open(ctx context.Context, name string) (io.ReadCloser, error) {
	return s.call(ctx, http.MethodGet, name, func(r *http.Request) {
		r.Header.Set("Cache-Control", "no-cache") // a cache may remember that the file was missing
	})
}

// mayReplace holds for a 403, which is what S3 says of a missing file to a caller that may not list.
func (server) mayReplace(unread error) bool {
	refused, ok := errors.AsType[refusal](unread)
	return ok && refused.status == http.StatusForbidden
}

type refusal struct {
	method string
	status int
}

func (r refusal) Error() string {
	return fmt.Sprintf("it answered a %s with %d %s", r.method, r.status, http.StatusText(r.status))
}

// moving is an upload. Each time that more of it is asked for, the server has taken some.
type moving struct {
	data  io.Reader
	moved func()
}

func (m moving) Read(p []byte) (int, error) {
	m.moved()
	return m.data.Read(p)
}

// call leaves the address out of its errors, since agents read them, and it may hold a secret.
func (s server) call(ctx context.Context, method, name string, prepare func(*http.Request)) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.address.JoinPath(name).String(), nil)
	var reply *http.Response
	if err == nil {
		prepare(request)
		reply, err = web.Do(request)
	}
	if addressed, ok := errors.AsType[*url.Error](err); ok {
		return nil, addressed.Err
	} else if err != nil {
		return nil, err
	} else if reply.StatusCode < http.StatusMultipleChoices {
		return reply.Body, nil
	}
	_ = reply.Body.Close()
	if method == http.MethodGet && (reply.StatusCode == http.StatusNotFound || reply.StatusCode == http.StatusGone) {
		return nil, ErrMissing
	}
	return nil, refusal{method, reply.StatusCode}
}
