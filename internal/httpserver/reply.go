package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"time"
)

// reply is a lane's http.ResponseWriter, with the methods that an http.ResponseController looks for.
// A reply that declares no length ends its connection.
type reply struct {
	conn    *timedConn
	out     *bufio.Writer
	header  http.Header
	started bool
	// unsent is how much of the declared length is still to be written, or -1 if there is none.
	unsent int
	// kept gets a copy of a reply that may be repeated.
	kept *repeated
}

func (w *reply) reset() {
	clear(w.header)
	w.started, w.kept = false, nil
}

func (w *reply) Header() http.Header { return w.header }

// WriteHeader leaves any error to the next flush.
func (w *reply) WriteHeader(status int) {
	if w.started {
		return
	}
	if status == http.StatusContinue {
		_, _ = w.out.WriteString("HTTP/1.1 100 Continue\r\n\r\n")
		_ = w.out.Flush()
		return
	}
	var err error
	if w.unsent, err = strconv.Atoi(w.header.Get("Content-Length")); err != nil {
		w.unsent = -1
		w.header.Set("Connection", "close")
	}
	w.started = true
	b := strconv.AppendInt(append(w.out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	b = append(append(append(b, ' '), http.StatusText(status)...), "\r\nDate: "...)
	out := w.sink()
	_, _ = out.Write(append(time.Now().UTC().AppendFormat(b, http.TimeFormat), "\r\n"...))
	_ = w.header.Write(out)
	_, _ = io.WriteString(out, "\r\n")
}

func (w *reply) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.unsent >= 0 {
		if len(p) > w.unsent {
			return 0, http.ErrContentLength
		}
		w.unsent -= len(p)
	}
	return w.sink().Write(p)
}

func (w *reply) sink() io.Writer {
	if w.kept != nil {
		return io.MultiWriter(w.out, &w.kept.reply)
	}
	return w.out
}

func (w *reply) FlushError() error {
	w.WriteHeader(http.StatusOK)
	return w.out.Flush()
}

func (w *reply) SetReadDeadline(t time.Time) error {
	w.conn.readBy = t
	return nil
}

func (w *reply) SetWriteDeadline(t time.Time) error {
	w.conn.writeBy = t
	return nil
}

// EnableFullDuplex has nothing to do: a lane never reads a body for its handler.
func (*reply) EnableFullDuplex() error { return nil }
