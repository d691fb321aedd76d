package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
)

// A trial: how much would a publish gain without net/http? It checks nothing and sets no deadline.
var lean = os.Getenv("LEAN") != ""

type leanWriter struct {
	header http.Header
	status int
	body   []byte
}

func (w *leanWriter) Header() http.Header         { return w.header }
func (w *leanWriter) WriteHeader(status int)      { w.status = status }
func (w *leanWriter) Write(p []byte) (int, error) { w.body = append(w.body, p...); return len(p), nil }

func (s *server) serveLean(hijacker http.Hijacker, r *http.Request) {
	first, _ := io.ReadAll(r.Body)
	conn, _, err := hijacker.Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	in, w := bufio.NewReader(conn), &leanWriter{header: http.Header{}}
	limited := &io.LimitedReader{R: in}
	token := []string{""}
	publish := (&http.Request{Method: http.MethodPost, URL: &url.URL{Path: publishPath}, Header: http.Header{"Authorization": token}, Body: io.NopCloser(limited)}).WithContext(context.Background())
	r = r.WithContext(context.Background())
	r.Body = io.NopCloser(bytes.NewReader(first))
	var out []byte
	for {
		clear(w.header)
		if w.status, w.body = 200, w.body[:0]; r == publish || r.RequestURI == publishPath {
			s.plainPublish(w, r)
		} else {
			s.mux.ServeHTTP(w, r)
		}
		delete(w.header, "Content-Length")
		out = strconv.AppendInt(append(out[:0], "HTTP/1.1 "...), int64(w.status), 10)
		out = strconv.AppendInt(append(out, " OK\r\nContent-Length: "...), int64(len(w.body)), 10)
		for name, values := range w.header {
			out = append(append(append(append(out, "\r\n"...), name...), ": "...), values[0]...)
		}
		out = append(append(out, "\r\n\r\n"...), w.body...)
		if _, err := conn.Write(out); err != nil {
			return
		}
		if start, err := in.Peek(16); err != nil {
			return
		} else if string(start) != "POST /v1/claims " {
			if r, err = http.ReadRequest(in); err != nil {
				return
			}
			continue
		}
		for r = publish; ; {
			line, _ := in.ReadSlice('\n')
			if len(line) <= 2 {
				break
			} else if v, ok := bytes.CutPrefix(line, []byte("Authorization: ")); ok {
				token[0] = string(v[:len(v)-2])
			} else if v, ok := bytes.CutPrefix(line, []byte("Content-Length: ")); ok {
				r.ContentLength, _ = strconv.ParseInt(string(v[:len(v)-2]), 10, 64)
				limited.N = r.ContentLength
			}
		}
	}
}

var viaHuma, byReflection, noHold = os.Getenv("HUMA") != "", os.Getenv("REFLECT") != "", os.Getenv("NOHOLD") != ""
