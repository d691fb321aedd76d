package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	json "github.com/go-json-experiment/json/v1"
)

// LinesHeader says how many lines the reply to an export or an import has when it is whole.
const LinesHeader = "Echomem-Lines"

// LostHeader, in the reply to an export, says that the node has lost claims, and so has every peer that it has met.
const LostHeader = "Echomem-Lost"

var errLost = errors.New("the node has lost claims, and no peer with a sound disk has made up for them. Keep your last export or backup, and restore it. " +
	"To go on without them, run `echomem found --again`. Until then, --stale exports what is left")

// countedLines reads a reply that has LinesHeader, and fails at its end unless it was whole.
type countedLines struct {
	resp  *http.Response
	lines int
}

func (r *countedLines) Read(p []byte) (int, error) {
	n, err := r.resp.Body.Read(p)
	r.lines += bytes.Count(p[:n], []byte("\n"))
	if err == nil {
		return n, nil
	} else if err != io.EOF {
		return n, unreachable{err}
	}
	switch whole := r.resp.Header.Get(LinesHeader); whole {
	case strconv.Itoa(r.lines):
		return n, io.EOF
	case "":
		return n, fmt.Errorf("the reply has no %s header, so it may not be whole: the node is older than this client, or a proxy removes that header", LinesHeader)
	default:
		return n, unreachable{fmt.Errorf("%w after %d of %s lines", io.ErrUnexpectedEOF, r.lines, whole)}
	}
}

// Export copies every accepted block to w as JSON Lines, parents first. If it
// returns an error, what was written is incomplete. Unless the client takes
// stale answers, it writes nothing from a node whose reply has LostHeader.
func (c *Client) Export(ctx context.Context, w io.Writer) error {
	var resp *http.Response
	err := c.retry(ctx, func(c *Client) error {
		req, err := c.request(ctx, http.MethodGet, "/v1/blocks", c.reading(params{}), nil)
		if err == nil {
			resp, err = c.send(req)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer discard(resp)
	if resp.Header.Get(LostHeader) != "" && !c.stale {
		return errLost
	}
	if _, err := io.Copy(w, &countedLines{resp: resp}); err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	return nil
}

// Import sends JSON Lines of blocks, in any order, and calls each with the
// answer for every line once all are sent. It is not retried, because it
// consumes blocks; importing the same blocks again is harmless.
func (c *Client) Import(ctx context.Context, blocks io.Reader, each func(ImportResult) error) error {
	return c.importBlocks(ctx, nil, blocks, each)
}

func (c *Client) importBlocks(ctx context.Context, query params, blocks io.Reader, each func(ImportResult) error) error {
	req, err := c.request(ctx, http.MethodPost, "/v1/blocks", query, io.NopCloser(blocks))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/x-ndjson")
	resp, err := c.send(req)
	if err != nil {
		return err
	}
	defer discard(resp)
	for answers := json.NewDecoder(&countedLines{resp: resp}); ; {
		var result ImportResult
		if err := answers.Decode(&result); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("the import is incomplete: %w", err)
		}
		if err := each(result); err != nil {
			return err
		}
	}
}

// ImportPiece is Import for blocks that are held in memory. So it is retried, and sent in parts if it is too large for a proxy.
func (c *Client) ImportPiece(ctx context.Context, blocks []byte) ([]ImportResult, error) {
	return c.importPiece(ctx, nil, blocks)
}

// ImportToAnyPool is ImportPiece, but pending claims for which the node has no room go to other nodes. It needs the operator's token.
func (c *Client) ImportToAnyPool(ctx context.Context, blocks []byte) ([]ImportResult, error) {
	return c.importPiece(ctx, params{}.flag("any_pool", true), blocks)
}

func (c *Client) importPiece(ctx context.Context, query params, blocks []byte) (results []ImportResult, err error) {
	sent := 0
	err = inHalves(slices.Collect(bytes.Lines(blocks)), func(lines [][]byte) error {
		answered, part := len(results), bytes.Join(lines, nil)
		err := c.retry(ctx, func(c *Client) error {
			results = results[:answered]
			return c.importBlocks(ctx, query, bytes.NewReader(part), func(result ImportResult) error {
				result.Line += sent
				results = append(results, result)
				return nil
			})
		})
		if err == nil {
			sent += len(lines)
		}
		return err
	}, nil)
	return results, err
}
