package httpapi

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
)

// Stream is an open stream of server-sent events.
type Stream struct {
	Code   int
	Header http.Header
	// LastID is the latest event id seen, as a browser would keep it.
	LastID string

	body  io.ReadCloser
	lines *bufio.Reader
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
	return &Stream{Code: resp.StatusCode, Header: resp.Header, LastID: lastID, body: resp.Body, lines: bufio.NewReader(resp.Body)}, nil
}

// Next returns the data of the next whole event.
func (s *Stream) Next() ([]byte, error) {
	var data []string
	for id := s.LastID; ; {
		line, err := s.lines.ReadString('\n')
		if err != nil {
			return nil, err
		}
		line = strings.TrimRight(line, "\r\n")
		if line == "" {
			if s.LastID = id; data != nil {
				return []byte(strings.Join(data, "\n")), nil
			}
		}
		field, value, _ := strings.Cut(line, ":")
		switch value = strings.TrimPrefix(value, " "); field {
		case "id":
			id = value
		case "data":
			data = append(data, value)
		}
	}
}

// Close ends the stream.
func (s *Stream) Close() { _ = s.body.Close() }
