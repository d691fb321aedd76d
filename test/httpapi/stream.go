package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
)

// Stream is an open stream of server-sent events.
type Stream struct {
	Code   int
	Header http.Header
	// LastID is the latest event id seen, as a browser would keep it.
	LastID string

	body  io.ReadCloser
	lines *bufio.Scanner
}

// Stream opens path, resuming after lastID unless that is empty. The caller
// looks at Code, and closes the stream.
func (c Client) Stream(ctx context.Context, path, lastID string) (*Stream, error) {
	header := []string{"Accept", "text/event-stream"}
	if lastID != "" {
		header = append(header, "Last-Event-ID", lastID)
	}
	resp, err := c.Open(ctx, http.MethodGet, path, nil, header...)
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(resp.Body)
	lines.Buffer(make([]byte, 64<<10), 16<<20)
	return &Stream{Code: resp.StatusCode, Header: resp.Header, LastID: lastID, body: resp.Body, lines: lines}, nil
}

// Next returns the data of the next whole event.
func (s *Stream) Next() (data []byte, err error) {
	for data == nil && err == nil {
		data, err = s.Message()
	}
	return data, err
}

// Message is Next, but it also returns after a heartbeat or a bare id, with no data.
func (s *Stream) Message() ([]byte, error) {
	var data []byte
	for id := s.LastID; s.lines.Scan(); {
		line := s.lines.Bytes()
		if len(line) == 0 {
			s.LastID = id
			return bytes.TrimSuffix(data, []byte("\n")), nil
		}
		field, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimPrefix(value, []byte(" ")); string(field) {
		case "id":
			id = string(value)
		case "data":
			data = append(append(slices.Grow(data, len(value)+1), value...), '\n')
		}
	}
	return nil, cmp.Or(s.lines.Err(), io.EOF)
}

// Close ends the stream.
func (s *Stream) Close() { _ = s.body.Close() }
