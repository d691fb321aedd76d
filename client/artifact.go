package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// MaxArtifact is the most bytes of a file that is attached through the lab's store.
const MaxArtifact = 32 << 20

// Such a file is evidence with a hash, and a URI of these parts: artifactStart, the escaped name, beforeSize and the size.
const artifactStart = "artifact:"

// Artifact is a file in the lab's store.
type Artifact struct {
	SHA256 string `json:"sha256"`
	Size   int    `json:"size"`
}

// Attach is the package's Attach, but puts a file of over MaxAttachment bytes in the store that the node's settings name.
func (c *Client) Attach(ctx context.Context, name string, file io.Reader) (Evidence, error) {
	return AttachWith(name, file, func(data []byte) error {
		_, err := c.PutArtifact(ctx, data)
		return err
	})
}

// PutArtifact keeps a file in the lab's store. It publishes nothing.
func (c *Client) PutArtifact(ctx context.Context, data []byte) (kept Artifact, err error) {
	err = c.call(ctx, http.MethodPost, artifactPath(hashOf(data)), nil, data, &kept)
	return kept, err
}

// errBrokenOff is the failure of one file: the node has answered, and passes on what its store sends.
var errBrokenOff = errors.New("its download from the store of artifacts broke off")

// Artifact reads a file from the lab's store. If that is not the file that the hash names, the error is ErrBadAttachment.
func (c *Client) Artifact(ctx context.Context, sha256 string) (data []byte, err error) {
	err = c.retry(ctx, func(c *Client) error {
		req, err := c.request(ctx, http.MethodGet, artifactPath(sha256), nil, nil)
		if err != nil {
			return err
		}
		resp, err := c.send(req)
		if err != nil {
			return err
		}
		defer discard(resp)
		if data, err = io.ReadAll(resp.Body); err != nil {
			return unreachable{fmt.Errorf("%w: %w", errBrokenOff, err)}
		}
		return nil
	})
	if err == nil && hashOf(data) != strings.ToLower(sha256) {
		return nil, fmt.Errorf("it was altered in the store of artifacts: %w", ErrBadAttachment)
	}
	return data, err
}

func artifactPath(sha256 string) string { return "/v1/artifacts/" + url.PathEscape(sha256) }

// unfetched is an ErrBadAttachment with another cause than the bytes.
type unfetched struct{ error }

func (u unfetched) Unwrap() []error { return []error{u.error, ErrBadAttachment} }

// An opener reads the files of evidence. Once the store has used up the time for retries, each further file gets one attempt.
type opener struct{ *Client }

func (o *opener) open(ctx context.Context, claim string, e Evidence) (Attachment, error) {
	name, stored := strings.CutPrefix(e.URI, artifactStart)
	if !stored {
		return attachmentIn(claim, e)
	}
	data, err := o.Artifact(ctx, e.SHA256)
	answered := StatusCode(err) != 0 || errors.Is(err, errBrokenOff)
	if answered && ctx.Err() == nil {
		if Temporary(err) {
			o.Client = o.With(RetryFor(0))
		}
		err = unfetched{err}
	}
	if err != nil {
		return Attachment{}, fmt.Errorf("attachment %s of claim %s: %w", e.SHA256, claim, err)
	}
	name, _, _ = strings.Cut(name, beforeSize)
	return Attachment{claim, unescaped(name), e.SHA256, data}, nil
}
