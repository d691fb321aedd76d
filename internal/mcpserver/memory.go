package mcpserver

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// remembered is how many entries a recent keeps at least: far more than fit in
// a model's context, in a few tens of megabytes at most.
const remembered = 100_000

type digest [sha256.Size]byte

func digestOf(parts ...string) digest { return sha256.Sum256(fmt.Appendf(nil, "%q", parts)) }

// A recent is a map that forgets its oldest entries. It is safe for concurrent use.
type recent[V any] struct {
	mu         sync.Mutex
	young, old map[digest]V
}

func (r *recent[V]) get(key digest) (V, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.find(key)
}

func (r *recent[V]) find(key digest) (V, bool) {
	if value, ok := r.young[key]; ok {
		return value, true
	}
	value, ok := r.old[key]
	return value, ok
}

// keep returns the value that key already has, or else gives it this one.
func (r *recent[V]) keep(key digest, value V) V {
	r.mu.Lock()
	defer r.mu.Unlock()
	if earlier, ok := r.find(key); ok {
		value = earlier
	}
	if r.young == nil || len(r.young) == remembered {
		r.young, r.old = map[digest]V{}, r.young
	}
	r.young[key] = value
	return value
}

// pins gives equal requests the same time, and so the same id.
type pins struct{ times recent[time.Time] }

func requestDigest(request client.Request) digest {
	encoded, _ := json.Marshal(request) // cannot fail: the request was decoded from JSON
	return sha256.Sum256(encoded)
}

func (p *pins) has(request client.Request) bool {
	_, ok := p.times.get(requestDigest(request))
	return ok
}

func (p *pins) pin(request client.Request) client.Request {
	request.At = p.times.keep(requestDigest(request), time.Now().UTC())
	return request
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
