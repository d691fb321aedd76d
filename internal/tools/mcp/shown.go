package mcp

import (
	"cmp"
	"crypto/sha256"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// shown remembers the evidence that answers have shown, by its digest. The node will not match a part of
// a withheld claim's text, since any reader could then spell it out. Nor can it match a claim that it
// lacks, as after a lost disk or behind a balancer. But this agent has read the claim already.
type shown struct {
	mu     sync.Mutex
	givers recent[giver]
}

// A giver is the earliest claim that was shown with a piece of evidence, whose statement that is, and the hash that it gave.
type giver struct{ claim, origin, hash string }

func shownKey(finding, text string) digest { return sha256.Sum256([]byte(finding + text)) }

// add notes the claims of an answer about a finding. Those beneath a derivation are in other findings too.
func (s *shown) add(finding string, claims ...shownClaim) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range claims {
		text, findings := c.Untrusted, []string{finding}
		if text.Verdict != "" {
			findings = append(findings, claim.FindingOf(text.Subject, text.Verdict, "").String())
		}
		pieces := quotedIn(text.Body)
		for _, e := range text.Evidence {
			pieces = append(pieces, comparableForm(client.Evidence(e)))
		}
		for _, piece := range pieces {
			g := giver{c.ID, cmp.Or(c.AssertedBy, c.Agent), piece.SHA256}
			for _, finding := range findings {
				s.note(shownKey(finding, piece.URI), g)
				s.note(shownKey(finding, hashOf(piece)), g)
			}
		}
	}
}

func (s *shown) note(key digest, g giver) {
	if first, ok := s.givers.get(key); ok && first.claim <= g.claim {
		g = first
	}
	s.givers.put(key, g)
}

// giverOf returns who was shown to give a URI or a hash in a finding.
func (s *shown) giverOf(finding, text string) (giver, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.givers.get(shownKey(finding, text))
}
