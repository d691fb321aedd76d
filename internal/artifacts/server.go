package artifacts

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// A server takes PUT and GET of its address and a hash. A user and password in that address are sent as basic authentication.
type server struct{ address *url.URL }

// answerLimit is less than a client waits for its node, so that it learns why. transferLimit ends a download that has stalled.
const answerLimit, transferLimit = 40 * time.Second, 5 * time.Minute

// web follows no redirect, so a node calls only the address that its operator named.
var web = &http.Client{
	Timeout:       transferLimit,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Transport:     &http.Transport{ResponseHeaderTimeout: answerLimit, TLSHandshakeTimeout: answerLimit, IdleConnTimeout: time.Minute},
}

func (s server) Put(ctx context.Context, hash Hash, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	reply, err := s.call(ctx, http.MethodPut, hash, data)
	if err != nil {
		return err
	}
	return reply.Close()
}

func (s server) Get(ctx context.Context, hash Hash) (io.ReadCloser, error) {
	return s.call(ctx, http.MethodGet, hash, nil)
}

// call leaves the address out of its errors, since agents read them, and it may hold a secret.
func (s server) call(ctx context.Context, method string, hash Hash, data []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.address.JoinPath(hex.EncodeToString(hash[:])).String(), bytes.NewReader(data))
	var reply *http.Response
	if err == nil {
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
	return nil, fmt.Errorf("it answered a %s with %d %s", method, reply.StatusCode, http.StatusText(reply.StatusCode))
}
