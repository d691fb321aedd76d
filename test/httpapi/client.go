// Package httpapi is the checks' own client for the HTTP API. It is written
// from the documents and shares no code with the product, so that a mistake in
// the product's types cannot hide itself.
package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

// shared has no proxy and no deadline of its own: callers bound each call.
var shared = &http.Client{Transport: &http.Transport{
	DialContext:         (&net.Dialer{Timeout: 3 * time.Second, KeepAlive: 5 * time.Second}).DialContext,
	MaxIdleConnsPerHost: 256,
	IdleConnTimeout:     30 * time.Second,
}}

// Client calls one node as one agent. It never retries.
type Client struct {
	Base  string
	Token string
}

// Reply is what a node answered.
type Reply struct {
	Code   int
	Header http.Header
	Body   []byte
}

func (r Reply) String() string {
	return fmt.Sprintf("%d %.600s", r.Code, bytes.TrimSpace(r.Body))
}

// ParentExpired is the type of the 410 for a stranded claim: one that is pending, and waits only for parents from before the horizon.
const ParentExpired = "urn:echomem:parent-expired"

// Stranded reports whether this is such a 410.
func (r Reply) Stranded() bool {
	return r.Code == http.StatusGone && bytes.Contains(r.Body, []byte(ParentExpired))
}

// Open sends a request and leaves the reply's body to the caller. header holds
// names and values in turn.
func (c Client) Open(ctx context.Context, method, path string, body io.Reader, header ...string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.Base+path, body)
	if err != nil {
		return nil, err
	}
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	for i := 0; i+1 < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	return shared.Do(req)
}

// Raw sends a request and reads the whole reply. After an error the outcome is unknown.
func (c Client) Raw(ctx context.Context, method, path string, body io.Reader, header ...string) (Reply, error) {
	resp, err := c.Open(ctx, method, path, body, header...)
	if err != nil {
		return Reply{}, err
	}
	defer func() { _ = resp.Body.Close() }()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return Reply{}, err
	}
	return Reply{Code: resp.StatusCode, Header: resp.Header, Body: data}, nil
}

// Call sends in as JSON, unless it is nil, and decodes a 2xx reply into out,
// unless that is nil. Any other status is a Reply and no error.
func (c Client) Call(ctx context.Context, method, path string, in, out any) (Reply, error) {
	var body io.Reader
	if in != nil {
		data, err := json.Marshal(in)
		if err != nil {
			return Reply{}, err
		}
		body = bytes.NewReader(data)
	}
	reply, err := c.Raw(ctx, method, path, body)
	if err != nil || out == nil || reply.Code/100 != 2 {
		return reply, err
	}
	return reply, json.Unmarshal(reply.Body, out)
}

// Get is Call for a read that must answer 200.
func (c Client) Get(ctx context.Context, path string, out any) error {
	reply, err := c.Call(ctx, http.MethodGet, path, nil, out)
	if err == nil && reply.Code != http.StatusOK {
		return fmt.Errorf("GET %s: %v", path, reply)
	}
	return err
}

// Pages calls each with every page of a list. path must already have a query.
func (c Client) Pages(ctx context.Context, path string, each func(Page)) error {
	for after := ""; ; {
		var page Page
		if err := c.Get(ctx, path+after, &page); err != nil {
			return err
		}
		each(page)
		if page.Next == "" {
			return nil
		}
		after = "&after=" + url.QueryEscape(page.Next)
	}
}

// Export calls each with every block that the node exports.
func (c Client) Export(ctx context.Context, each func(Block)) error {
	resp, err := c.Open(ctx, http.MethodGet, "/v1/blocks", nil)
	if err != nil {
		return err
	}
	defer func() { _ = resp.Body.Close() }()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("GET /v1/blocks: %s", resp.Status)
	}
	for lines := json.NewDecoder(resp.Body); ; {
		var block Block
		switch err := lines.Decode(&block); err {
		case nil:
			each(block)
		case io.EOF:
			return nil
		default:
			return err
		}
	}
}
