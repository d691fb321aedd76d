package proof

import (
	"context"
	"errors"
	"fmt"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// Each block proves itself, but not that none is missing. So the exporting node signs the file's hash with its own count and coverage.

// Signed says which node has signed a proof, for which of its agents, and how much of the lab it then covered.
type Signed struct {
	Node  string `json:"node"`
	Agent string `json:"agent"`
	client.View
	// Count and OpenCount are the node's own. They are higher than the file's if a witness came during the export, or was left out of it.
	Count     int `json:"count"`
	OpenCount int `json:"open_count"`
	// Stale is set if it was catching up.
	Stale bool `json:"stale,omitzero"`
}

var (
	errCountsMore = errors.New("it counts more than the node that signed it did, so something has been left out")
	errStripped   = errors.New("its lab signs every proof, so its signature has been taken off, and claims may have been too")
)

// attest returns a verified file with the node's signature.
func attest(ctx context.Context, node *client.Client, file []byte, authority sig.PublicKey, report *Report) ([]byte, error) {
	p, err := Decode(file)
	if err != nil {
		return nil, err
	}
	attestation, err := node.Attest(ctx, report.Finding, sumOf(p.body(signedVersion)))
	if client.TypeOf(err) == client.ProblemNoSuchPath {
		return nil, errors.New("the node's release cannot sign a proof; upgrade it, or export through another")
	} else if err != nil {
		return nil, err
	}
	p.Attestation = &attestation
	if err := report.takeAttestation(&attestation, authority); errors.Is(err, errCountsMore) {
		return nil, errDiffers
	} else if err != nil {
		return nil, err
	}
	if file = p.Encode(); len(file) > MaxBytes {
		return nil, errTooLarge
	}
	return file, nil
}

// takeAttestation checks one against the counts that have been worked out. Those may be lower, since the node signs a moment later.
func (r *Report) takeAttestation(a *client.Attestation, authority sig.PublicKey) error {
	signer, err := identity.AgentThatSigned(authority, a.Enrolment, a.SignedMessage(), a.Signature)
	switch {
	case err != nil:
		return fmt.Errorf("%w: its last line: %w", errAltered, err)
	case a.Finding != r.Finding:
		return errors.New("its last line is for another finding")
	case r.Count > a.Count || r.OpenCount > a.OpenCount:
		return errCountsMore
	}
	r.Signed, r.Caveat = &Signed{Node: signer.Node, Agent: signer.Name, View: a.View, Count: a.Count, OpenCount: a.OpenCount, Stale: a.Stale}, signedCaveat
	return nil
}
