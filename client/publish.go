package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Publish signs and publishes one claim. The reply's Status says what is
// promised: Stored, Local or Pending. After an error the claim may or may not
// exist; to try again later without making a second one, set DefaultAt yourself, from Now.
func (c *Client) Publish(ctx context.Context, r Request) (Claim, error) {
	if _, unfit := r.pinned(time.Time{}); unfit != nil {
		return Claim{}, errors.New(unfit.Detail)
	}
	if r.undated() {
		now, err := c.Now(ctx)
		if err != nil {
			return Claim{}, err
		}
		r.DefaultAt = now.Truncate(time.Microsecond)
	}
	return post[Claim](ctx, c, "/v1/claims", c.publishParams(), r)
}

// Retract withdraws the caller's own observation or derivation, and all of its
// earlier claims in that finding; or its own resolve, and nothing else. why may be empty.
func (c *Client) Retract(ctx context.Context, id, why string) (Claim, error) {
	return c.Publish(ctx, Request{Kind: Retract, Parents: []string{id}, Body: why})
}

// Resolve says that a finding is dealt with, so that only later claims are in its OpenCount. id is the
// finding's, or that of an observation or derivation in it. how may be empty. To undo it, retract the reply's ID.
func (c *Client) Resolve(ctx context.Context, id, how string) (Claim, error) {
	if isClaimID(id) {
		return c.Publish(ctx, Request{Kind: Resolve, Parents: []string{id}, Body: how})
	}
	return c.Publish(ctx, Request{Kind: Resolve, Finding: id, Body: how})
}

// PublishBatch publishes up to MaxBatch claims, and answers for each in order.
// A bad item is refused alone. A batch that is too large for a proxy is sent in parts.
func (c *Client) PublishBatch(ctx context.Context, requests []Request) ([]Result, error) {
	now, err := c.Now(ctx)
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(requests))
	sent := make([]Request, 0, len(requests))
	for i, r := range requests {
		if r, unfit := r.pinned(itemTime(now, i)); unfit != nil {
			results[i] = Result{Claim{Status: Refused}, unfit}
		} else {
			sent = append(sent, r)
		}
	}
	if len(sent) == 0 && len(requests) > 0 {
		return results, nil
	}
	answers, err := publishBatch(ctx, c, sent)
	if err != nil {
		return nil, err
	}
	for i := range results {
		if results[i].Error == nil {
			results[i], answers = answers[0], answers[1:]
		}
	}
	return results, nil
}

// PublishBatchJSON is PublishBatch for requests that are already JSON, such as
// the lines of a file, so that the node judges them as they were written.
// With an error come the results of any first requests that were answered.
func (c *Client) PublishBatchJSON(ctx context.Context, requests []json.RawMessage) ([]Result, error) {
	now, err := c.Now(ctx)
	if err != nil {
		return nil, err
	}
	return publishBatch(ctx, c, pinAll(requests, now))
}

// PinJSON gives a default_at, by this machine's clock, to each request that has no time. The result names the same claims however often it is published.
func PinJSON(requests []json.RawMessage) []json.RawMessage { return pinAll(requests, time.Now().UTC()) }

func pinAll(requests []json.RawMessage, now time.Time) []json.RawMessage {
	pinned := make([]json.RawMessage, len(requests))
	for i, r := range requests {
		pinned[i] = PinJSONAt(r, itemTime(now, i))
	}
	return pinned
}

// PinJSONAt gives a request that has no time a default_at. What is no object, or has a
// repeated name, stays as it is: the node will refuse it, and say why.
func PinJSONAt(r json.RawMessage, now time.Time) json.RawMessage {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(r), jsontext.AllowInvalidUTF8(true))
	if open, _ := decoder.ReadToken(); open.Kind() != '{' {
		return r
	}
	pinned := append(make([]byte, 0, len(r)+64), '{')
	for decoder.PeekKind() != '}' {
		start := len(pinned)
		name, err := decoder.ReadValue()
		if err != nil {
			return r
		}
		pinned = append(append(pinned, name...), ':')
		name, _ = jsontext.AppendUnquote(make([]byte, 0, 16), name) // an odd name is the node's to refuse
		value, err := decoder.ReadValue()
		switch isTime := string(name) == "at" || string(name) == "default_at"; {
		case err != nil || isTime && value.Kind() != 'n':
			return r
		case isTime:
			pinned = pinned[:start]
		default:
			pinned = append(append(pinned, value...), ',')
		}
	}
	if string(bytes.TrimSpace(r[decoder.InputOffset():])) != "}" {
		return r
	}
	return append(now.AppendFormat(append(pinned, `"default_at":"`...), time.RFC3339Nano), `"}`...)
}

// itemTime sets the items of a batch a microsecond apart, so that equal ones are distinct claims.
func itemTime(now time.Time, position int) time.Time {
	return now.Add(time.Duration(position) * time.Microsecond)
}

func publishBatch[T any](ctx context.Context, c *Client, claims []T) (results []Result, err error) {
	type reply struct {
		Results []Result `json:"results"`
	}
	err = inHalves(claims, func(part []T) error {
		out, err := post[reply](ctx, c, "/v1/claims/batch", c.publishParams(), map[string][]T{"claims": part})
		if err != nil {
			return err
		} else if len(out.Results) != len(part) {
			return fmt.Errorf("the node answered %d of %d claims", len(out.Results), len(part))
		}
		results = append(results, out.Results...)
		return nil
	}, func(p *Problem) { results = append(results, Result{Claim{Status: Refused}, p}) })
	return results, err
}

func (c *Client) publishParams() params {
	if c.refuseMissing {
		return params{}.text("missing", "refuse")
	}
	return nil
}

func (r Request) undated() bool { return r.At.IsZero() && r.DefaultAt.IsZero() }

// pinned fixes the request's time. It refuses what JSON cannot carry: text that is not
// UTF-8, which encoding/json would alter without a word, and a confidence that is no number.
func (r Request) pinned(now time.Time) (Request, *Problem) {
	if r.undated() {
		r.DefaultAt = now.UTC().Truncate(time.Microsecond)
	}
	texts := [][2]string{
		{"kind", string(r.Kind)}, {"subject", r.Subject}, {"verdict", r.Verdict}, {"body", r.Body}, {"finding", r.Finding},
		{"run", r.Run}, {"report", r.Report}, {"key", r.Key}, {"line", r.Line}, {"method", r.Method}, {"same_as", r.SameAs},
	}
	for _, e := range r.Evidence {
		texts = append(texts, [2]string{"evidence", e.URI})
	}
	for _, text := range texts {
		if !utf8.ValidString(text[1]) {
			return r, unfitField(text[0], "is not valid UTF-8")
		}
	}
	if r.Confidence != nil && (math.IsNaN(*r.Confidence) || math.IsInf(*r.Confidence, 0)) {
		return r, unfitField("confidence", "must be from 0 to 1")
	}
	return r, nil
}

func unfitField(field, cause string) *Problem {
	status := ProblemInvalid.Status()
	return &Problem{Type: ProblemInvalid, Status: status, Title: http.StatusText(status), Field: field, Detail: field + ": " + cause}
}
