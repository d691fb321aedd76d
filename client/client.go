// Package client calls an echomem node over HTTP, and defines the API's types.
//
// A call is retried when the node cannot be reached, or refuses for load, state
// or space. Retrying a publish is safe because the client pins the claim's time
// first, by the node's clock, so every attempt names the same claim. Ids are plain strings.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"strings"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	json "github.com/go-json-experiment/json/v1"
)

// DefaultRetryFor is how long a call keeps retrying, unless RetryFor says otherwise.
const DefaultRetryFor = 15 * time.Second

const (
	firstBackoff   = 50 * time.Millisecond
	longestBackoff = 2 * time.Second
	connectLimit   = 10 * time.Second
)

// Client talks to one node as one agent. It is safe for concurrent use.
type Client struct {
	api           string
	authorization string
	operatorToken string
	http          *http.Client
	retryFor      time.Duration
	answerWithin  time.Duration
	stale, fresh  bool
	local         bool
	refuseMissing bool
	onView        func(View)
	onProgress    func(share float64)
	prefer        string
	clock         *lastComparison
}

// Option changes how a Client behaves.
type Option func(*Client)

// RetryFor sets how long a call, or a broken stream, keeps retrying. Zero turns retries off.
func RetryFor(d time.Duration) Option { return func(c *Client) { c.retryFor = d } }

// HTTPClient replaces the HTTP client. Its Timeout, if set, also ends streams.
// It follows no redirect, whatever its CheckRedirect says.
func HTTPClient(h *http.Client) Option {
	own := *h
	own.CheckRedirect = refuseRedirect
	return func(c *Client) { c.http = &own }
}

// refuseRedirect keeps tokens from an address that the caller did not name, and a POST from turning into a GET.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Operator sends the content of operator.token in the node's folder, which a
// withheld claim's block needs, and so does an export that holds one.
func Operator(token string) Option { return func(c *Client) { c.operatorToken = token } }

// OnView calls fn with what each reply covers, refusals included, before the call returns.
func OnView(fn func(View)) Option { return func(c *Client) { c.onView = fn } }

// Stale lets reads be answered by a node that is catching up. Counts may then be too high or too low. It undoes Fresh.
func Stale() Option { return func(c *Client) { c.stale, c.fresh = true, false } }

// Fresh has each read wait until the node has heard from 45% of the lab since it began, or fail with 503. It undoes Stale.
func Fresh() Option { return func(c *Client) { c.stale, c.fresh = false, true } }

// OwnAnswer insists on the node's own answer. Without it, one that is filling its disk passes calls to a peer.
func OwnAnswer() Option { return func(c *Client) { c.local = true } }

// BriefStatus accepts a Status from a node that is rebuilding its index. That has no digests, horizons or numbers of claims.
func BriefStatus() Option { return func(c *Client) { c.prefer = PreferBrief } }

// RefuseMissing makes a publish with missing parents fail with 409 instead of waiting as pending.
func RefuseMissing() Option { return func(c *Client) { c.refuseMissing = true } }

// defaultHTTP keeps enough idle connections for a busy agent. A request that is given up leaves its
// connecting to go on by itself, so that has limits of its own.
var defaultHTTP = &http.Client{CheckRedirect: refuseRedirect, Transport: &http.Transport{
	MaxIdleConnsPerHost: 256,
	IdleConnTimeout:     time.Minute,
	DialContext:         (&net.Dialer{Timeout: connectLimit}).DialContext,
	TLSHandshakeTimeout: connectLimit,
	ForceAttemptHTTP2:   true,
	// To give up a request leaves an HTTP/2 connection in the pool, however dead it is.
	HTTP2: &http.HTTP2Config{SendPingTimeout: silenceLimit / 2, PingTimeout: silenceLimit / 2},
}}

// New returns a client of the node at api, such as "http://127.0.0.1:7400".
func New(api, token string, options ...Option) *Client {
	c := Client{
		api:           strings.TrimRight(api, "/"),
		authorization: "Bearer " + token,
		http:          defaultHTTP,
		retryFor:      DefaultRetryFor,
		answerWithin:  answerLimit,
		clock:         new(lastComparison),
	}
	return c.With(options...)
}

// FromEnv returns a client of the node and agent that ECHOMEM_API and ECHOMEM_TOKEN name.
// Without the second, it reads the token from the file that ECHOMEM_TOKEN_FILE names.
func FromEnv(options ...Option) (*Client, error) {
	api, token := strings.TrimSpace(os.Getenv("ECHOMEM_API")), strings.TrimSpace(os.Getenv("ECHOMEM_TOKEN"))
	if u, err := url.Parse(api); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, fmt.Errorf("ECHOMEM_API must be a node's address, such as http://127.0.0.1:7400, not %q", api)
	}
	if path := os.Getenv("ECHOMEM_TOKEN_FILE"); token == "" && path != "" {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("ECHOMEM_TOKEN_FILE: %w", err)
		}
		words := strings.Fields(string(content))
		if len(words) != 1 {
			return nil, fmt.Errorf("ECHOMEM_TOKEN_FILE: %s must hold an agent's token, and nothing else", path)
		}
		token = words[0]
	}
	if token == "" {
		return nil, errors.New("ECHOMEM_TOKEN must be an agent's token, and is not set; nor is ECHOMEM_TOKEN_FILE")
	}
	return New(api, token, options...), nil
}

// With returns a copy of the client with more options.
func (c *Client) With(options ...Option) *Client {
	changed := *c
	for _, option := range options {
		option(&changed)
	}
	return &changed
}

// API returns the node's address.
func (c *Client) API() string { return c.api }

func get[T any](ctx context.Context, c *Client, path string, query params) (T, error) {
	var out T
	err := c.call(ctx, http.MethodGet, path, query, nil, &out)
	return out, err
}

// read is get for the calls that a node refuses while it catches up.
func read[T any](ctx context.Context, c *Client, path string, query params) (T, error) {
	return get[T](ctx, c, path, c.reading(query))
}

// reading adds to a query how current the answer must be.
func (c *Client) reading(query params) params {
	return query.flag("stale", c.stale).flag("fresh", c.fresh)
}

func post[T any](ctx context.Context, c *Client, path string, query params, in any) (T, error) {
	var out T
	var body bytes.Buffer
	encoder := jsontext.NewEncoder(&body, json.DefaultOptionsV1(), jsontext.EscapeForHTML(false), jsontext.EscapeForJS(false))
	if err := jsonv2.MarshalEncode(encoder, in); err != nil {
		return out, err
	}
	err := c.call(ctx, http.MethodPost, path, query, body.Bytes(), &out)
	return out, err
}

// call makes one JSON call, with retries.
func (c *Client) call(ctx context.Context, method, path string, query params, body []byte, out any) error {
	return c.retry(ctx, func(c *Client) error {
		req, err := c.request(ctx, method, path, query, bytes.NewReader(body))
		if err != nil {
			return err
		}
		reply, err := c.replyTo(req)
		if err != nil {
			return err
		}
		if err := jsonv2.Unmarshal(reply, out); errors.Is(err, io.ErrUnexpectedEOF) { // a proxy may take a node's death for the end of its reply
			reflect.ValueOf(out).Elem().SetZero()
			return unreachable{err}
		} else if err != nil {
			return fmt.Errorf("the reply of %s is not from an echomem node: %w", c.api, err)
		}
		return nil
	})
}

func (c *Client) request(ctx context.Context, method, path string, query params, body io.Reader) (*http.Request, error) {
	address := c.api + path
	if len(query) > 0 {
		address += "?" + url.Values(query).Encode()
	}
	req, err := http.NewRequestWithContext(ctx, method, address, body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", c.authorization)
	req.Header.Set("Te", "trailers") // by which the node knows that no nginx is in the way
	if c.operatorToken != "" {
		req.Header.Set("Operator-Token", c.operatorToken)
	}
	if c.local {
		req.Header.Set(LocalHeader, "true")
	}
	if c.prefer != "" {
		req.Header.Set("Prefer", c.prefer)
	}
	if method == http.MethodPost && strings.HasPrefix(path, artifactPath("")) {
		req.Header.Set("Content-Type", "application/octet-stream")
	} else if method == http.MethodPost {
		req.Header.Set("Content-Type", "application/json")
	}
	return req, nil
}

// send makes one attempt. The caller closes the body unless there is an error.
func (c *Client) send(req *http.Request) (*http.Response, error) {
	resp, err := c.do(req)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return nil, fmt.Errorf("%w (SSL_CERT_FILE names the certificates to trust)", err)
	} else if err != nil {
		return nil, unreachable{err}
	}
	if c.onView != nil {
		if view := viewOf(resp.Header); view != nil {
			c.onView(*view)
		}
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		defer discard(resp)
		return nil, problemOf(resp)
	}
	return resp, nil
}

func discard(resp *http.Response) { _ = resp.Body.Close() }

// retry repeats attempt until it succeeds, fails for good, or the time for retries is spent.
// After a time-out the node has only that time to start its answer: enough to tell a dead connection from a frozen node.
func (c *Client) retry(ctx context.Context, attempt func(*Client) error) error {
	var deadline time.Time
	for backoff := firstBackoff; ; backoff = min(2*backoff, longestBackoff) {
		err := attempt(c)
		if !Temporary(err) || TypeOf(err) == ProblemInProgress {
			return err
		}
		wait := max(backoff, RetryAfter(err))
		if deadline.IsZero() {
			deadline = time.Now().Add(c.retryFor)
		}
		wait += rand.N(wait / 4) // so that clients refused together do not return together
		if ctx.Err() != nil || time.Until(deadline) < wait {
			return err
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
		}
		if errors.Is(err, errSilent) {
			c = c.With()
			c.answerWithin = min(answerLimit, time.Until(deadline))
		}
	}
}
