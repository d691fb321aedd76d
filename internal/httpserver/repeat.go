package httpserver

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"time"
)

// A knownHead is a parsed request, and the reply that its handler has last allowed to be repeated.
type knownHead struct {
	*http.Request
	repeated atomic.Pointer[repeated]
}

type repeated struct {
	reply   bytes.Buffer
	applies func() bool
}

// Repeat lets the reply that is about to be written to w also answer later plain requests with the same head, whatever
// their bodies, each time that applies says so. The handler does not see those. It is for refusals, which must be cheap in an overload.
func Repeat(w http.ResponseWriter, applies func() bool) {
	if r, inLane := w.(*reply); inLane && !r.started {
		r.kept = &repeated{applies: applies}
	}
}

// answer serves a request that follows the first. It reports whether the connection is fit for another.
func (l *lane) answer(h *knownHead, first *http.Request, length int64) bool {
	if last := h.repeated.Load(); last != nil && int64(l.in.Buffered()) >= length && last.applies() {
		_, _ = l.in.Discard(int(length))
		l.conn.writeBy = time.Now().Add(idleTime)
		_, err := l.conn.Write(last.reply.Bytes())
		return err == nil
	}
	r := h.WithContext(first.Context())
	r.ContentLength, r.RemoteAddr = length, first.RemoteAddr
	fit := l.serve(r)
	if fit && l.reply.kept != nil {
		h.repeated.Store(l.reply.kept)
	}
	return fit
}
