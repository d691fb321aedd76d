package proof

import (
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// A Claim is the text of one of a proof's blocks, and who signed it. A relay has none of its own.
type Claim struct {
	ID       string            `json:"id"`
	Kind     string            `json:"kind"`
	Agent    string            `json:"agent"`
	Node     string            `json:"node"`
	At       time.Time         `json:"at"`
	Parents  []claim.ID        `json:"parents,omitempty"`
	Subject  string            `json:"subject,omitempty"`
	SameAs   string            `json:"same_as,omitempty"`
	Verdict  string            `json:"verdict,omitempty"`
	Body     string            `json:"body,omitempty"`
	Run      string            `json:"run,omitempty"`
	Method   string            `json:"method,omitempty"`
	Evidence []client.Evidence `json:"evidence,omitempty"`
}

// contents returns some verified claims, parents first.
func contents(claims map[claim.ID]claim.Claim, registry *identity.Registry) (all []Claim) {
	for _, id := range slices.SortedFunc(maps.Keys(claims), claim.ID.Compare) {
		c := claims[id]
		signer, _ := registry.Signer(c.Enrolment)
		shown := Claim{
			ID: id.String(), Kind: c.Kind.String(), Agent: signer.Origin, Node: signer.Node, At: time.UnixMicro(int64(c.At)).UTC(), Parents: c.Parents,
			Subject: c.Subject, SameAs: c.SameAs, Verdict: c.Verdict, Body: c.Body, Run: c.Run, Method: c.Method,
		}
		for _, e := range c.Evidence {
			shown.Evidence = append(shown.Evidence, client.Evidence{URI: e.URI, SHA256: hex.EncodeToString(e.SHA256)})
		}
		all = append(all, shown)
	}
	return all
}

// OtherSubjects returns, in order, those that the proof names beside its finding's.
func (r *Report) OtherSubjects() []string {
	var subjects []string
	for _, c := range r.Claims {
		subjects = append(subjects, c.Subject, c.SameAs)
	}
	slices.Sort(subjects)
	return slices.DeleteFunc(slices.Compact(subjects), func(s string) bool { return s == "" || s == r.Subject || s == r.SameAs })
}
