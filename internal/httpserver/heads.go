package httpserver

import (
	"bufio"
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"tallowreach.example/echomem/internal/cache"
)

// mostHeads is several for each of a node's agents.
const mostHeads = 128

// heads remembers how net/http has parsed the heads of plain requests. One caller's differ only in their
// Content-Length, so each is filed under its text without those digits.
type heads struct {
	mu     sync.Mutex
	parsed cache.Map[string, *knownHead]
}

var lengthFields = [][]byte{[]byte("\r\nContent-Length: "), []byte("\r\ncontent-length: ")}

// find returns the plain request for a host that buffered starts with, the size of its head and the length
// of its body. It returns nil for anything else, a head that has not all come included. The request must not be changed.
func (l *lane) find(buffered []byte, host string) (r *knownHead, size int, length int64) {
	end := bytes.Index(buffered, []byte("\r\n\r\n"))
	if end < 0 {
		return nil, 0, 0
	}
	head := buffered[:end+4]
	for _, field := range lengthFields {
		before, rest, found := bytes.Cut(head, field)
		if !found {
			continue
		}
		digits := bytes.IndexByte(rest, '\r')
		n, err := strconv.ParseUint(string(rest[:digits]), 10, 31)
		if err != nil || n == 0 {
			break
		}
		l.key = append(append(l.key[:0], head[:len(before)+len(field)]...), rest[digits:]...)
		if r = l.heads.get(l.key); r == nil {
			r = &knownHead{Request: parseHead(head)}
			if r.Request == nil || !l.isPlain(r.Request) || r.ContentLength != int64(n) {
				break
			}
			delete(r.Header, "Content-Length")
			l.heads.put(l.key, r)
		}
		if r.Host == host { // which net/http has found valid
			return r, len(head), int64(n)
		}
	}
	return nil, 0, 0
}

// parseHead returns nil unless net/http's server would take all of head as one request, and do so with any other length.
func parseHead(head []byte) *http.Request {
	in := bufio.NewReaderSize(bytes.NewReader(head), len(head))
	r, err := http.ReadRequest(in)
	if err != nil || in.Buffered() > 0 || bytes.Count(bytes.ToLower(head), []byte("content-length")) != 1 {
		return nil
	}
	for name := range r.Header {
		if strings.Contains(name, " ") { // the one fault in a field that ReadRequest leaves to the server
			return nil
		}
	}
	r.Body = nil
	return r
}

func (h *heads) get(key []byte) *knownHead {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.parsed[string(key)]
}

func (h *heads) put(key []byte, r *knownHead) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.parsed.Put(string(key), r, mostHeads)
}
