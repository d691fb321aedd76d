package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"sync/atomic"
	"time"
)

const (
	// answerLimit is how long a node may take to start its reply, or to take more of a request. Its slowest answer takes 50 s.
	answerLimit = time.Minute
	// silenceLimit is how long a reply may pause once it has started. A stream has a heartbeat every 15 s.
	silenceLimit = 45 * time.Second
	// smallRequest fits in any socket's buffer, so its sending need not be followed.
	smallRequest = 16 << 10
)

var errSilent = fmt.Errorf("the node has been silent for %v or more: %w", silenceLimit, os.ErrDeadlineExceeded)

// do makes one HTTP exchange, and ends it at whatever stage the node falls silent: connecting, the TLS handshake,
// the request or the reply. It sets no limit on the whole, so that a slow transfer or a stream can go on.
func (c *Client) do(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	var answered atomic.Bool // a last read of the request may start the timer again after the reply has come
	silence := time.AfterFunc(c.answerWithin, func() {
		if !answered.Load() {
			cancel(errSilent)
		}
	})
	defer silence.Stop()
	defer answered.Store(true)
	req = req.WithContext(ctx)
	if req.Body != nil && req.Body != http.NoBody && (req.ContentLength == 0 || req.ContentLength > smallRequest) {
		req.Body = upload{req.Body, silence, c.answerWithin}
		// Buffers may take minutes of it at once, so the node is asked to say that it is still arriving.
		req.Header.Set("Echomem-Progress", "true")
		req.Header.Set("Echomem-Progress-If", "direct")
		req = req.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			silence.Reset(answerLimit)
			return nil
		}}))
	}
	resp, err := c.http.Do(req)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	resp.Body = &download{body: resp.Body, cancel: cancel}
	return resp, nil
}

// upload is a request's body. Each time that more of it is asked for, the node has taken what went before.
type upload struct {
	io.ReadCloser
	silence *time.Timer
	limit   time.Duration
}

func (u upload) Read(p []byte) (int, error) {
	u.silence.Stop()
	defer u.silence.Reset(u.limit)
	return u.ReadCloser.Read(p)
}

// download is a reply's body. Time counts against the node only while the caller waits for bytes.
type download struct {
	body    io.ReadCloser
	cancel  context.CancelCauseFunc
	silence *time.Timer
}

func (d *download) Read(p []byte) (int, error) {
	if d.silence == nil {
		d.silence = time.AfterFunc(silenceLimit, func() { d.cancel(errSilent) })
	} else {
		d.silence.Reset(silenceLimit)
	}
	defer d.silence.Stop()
	return d.body.Read(p)
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.body.Close()
}
