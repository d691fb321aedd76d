package mcpserver

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// guard refuses what looks like a recalled fact, which would count as a new witness.
func (s *server) guard(request client.Request) error {
	if request.Verdict == "" {
		return errors.New("observe needs a verdict, so that other agents who see the same thing reach the same finding")
	}
	if len(request.Evidence) == 0 {
		return errNoEvidence
	}
	for i, e := range request.Evidence {
		if e == (client.Evidence{}) {
			return fmt.Errorf("evidence[%d] needs a uri or a sha256", i)
		}
	}
	finding := claim.FindingOf(request.Subject, request.Verdict, request.Body).String()
	if source, recalled := s.shown.recalled(finding, request.Evidence); recalled {
		return fmt.Errorf("nothing was published: you were shown this finding together with all of this evidence, so it is not your own observation. "+
			"To pass it on, use relay with parent %s. If you reproduced it yourself, observe with the evidence of your own run", source)
	}
	return nil
}

var errNoEvidence = errors.New("observe needs evidence that your own work produced. " +
	"If you have none because you read or remember this, find its claim with search and use relay, or publish nothing if there is none")

// adviseOnMissingEvidence adds errNoEvidence where the schema refuses an observation
// before guard sees it. Told only that a property is missing, a model may invent one.
func adviseOnMissingEvidence(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
		result, err := next(ctx, method, request)
		call, isCall := request.GetParams().(*mcp.CallToolParamsRaw)
		refusal, answered := result.(*mcp.CallToolResult)
		if err != nil || !isCall || !answered || call.Name != "observe" || !refusal.IsError {
			return result, err
		}
		var given struct{ Evidence json.RawMessage }
		if json.Unmarshal(call.Arguments, &given) == nil && given.Evidence == nil {
			refusal.Content = []mcp.Content{&mcp.TextContent{Text: fmt.Sprintf("%v (%v)", errNoEvidence, refusal.GetError())}}
		}
		return refusal, nil
	}
}

// shownEvidence remembers which evidence the client saw with which finding, and in which claim.
type shownEvidence struct{ claims recent[string] }

// The ways in which a piece of evidence is recognised.
const (
	byHash        = "hash"
	byURI         = "uri"
	byUnhashedURI = "uri without hash"
)

// A URI in prose ends before a space, a bracket or a quote, and before the punctuation of its sentence.
var quotedURI = regexp.MustCompile(`[a-zA-Z][a-zA-Z0-9+.-]*://[^\s<>()\[\]"'\x60]*[^\s<>()\[\]"'\x60.,;:!?]`)

// maxQuotedURIs keeps one long body from pushing all else out of the guard's memory.
const maxQuotedURIs = 64

// citable returns what a reader of a claim may give as evidence, beside the
// claim's own list: the claim itself, its finding, and the URIs in its body.
func citable(claimID, finding, body string) []client.Evidence {
	list := []client.Evidence{{SHA256: endingHash(claimID)}, {SHA256: finding}}
	for _, uri := range quotedURI.FindAllString(body, maxQuotedURIs) {
		list = append(list, client.Evidence{URI: uri})
	}
	return list
}

// endingHash returns as much of the end of text as a hash takes. Both sorts of id end in one.
func endingHash(text string) string {
	return strings.ToLower(text[max(0, len(text)-2*sha256.Size):])
}

func (s *shownEvidence) add(finding, claimID string, e client.Evidence) {
	uri, hash := comparableForm(e)
	if uri != "" {
		s.claims.keep(digestOf(finding, byURI, uri), claimID)
	}
	if hash != "" {
		s.claims.keep(digestOf(finding, byHash, hash), claimID)
	} else {
		s.claims.keep(digestOf(finding, byUnhashedURI, uri), claimID)
	}
}

// source returns the claim in which e was shown. Equal hashes are the same
// evidence wherever it lies; so are equal URIs, unless two hashes tell them apart.
// A bare URI that ends in a hash stands for that hash.
func (s *shownEvidence) source(finding string, e client.Evidence) (claimID string, shown bool) {
	uri, hash := comparableForm(e)
	if hash == "" {
		if claimID, shown = s.claims.get(digestOf(finding, byHash, endingHash(uri))); shown {
			return claimID, true
		}
		return s.claims.get(digestOf(finding, byURI, uri))
	}
	if claimID, shown = s.claims.get(digestOf(finding, byHash, hash)); shown {
		return claimID, true
	}
	return s.claims.get(digestOf(finding, byUnhashedURI, uri))
}

// recalled reports whether all the evidence was shown with the finding, and names a claim that showed some.
func (s *shownEvidence) recalled(finding string, evidence []client.Evidence) (claimID string, all bool) {
	for _, e := range evidence {
		if claimID, all = s.source(finding, e); !all {
			return "", false
		}
	}
	return claimID, all
}

func comparableForm(e client.Evidence) (uri, hash string) {
	return strings.TrimSpace(e.URI), strings.ToLower(e.SHA256)
}
