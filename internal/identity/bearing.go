package identity

import (
	"bytes"
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Authority returns the public key that signs the lab's records.
func (r *Registry) Authority() sig.PublicKey { return r.authority.Public() }

// RecordsBearingOn returns, in order of their bytes, the enrolments that signed some claims, and the revocations, voids
// and withholdings that cover any of them. It may add the record of CountingLevel. None of those has an address.
func (v *View) RecordsBearingOn(claims map[claim.ID]claim.Claim, withLevel bool) [][]byte {
	signers, times := map[*record]bool{}, map[string][]uint64{}
	revocable := map[endingKey][]*record{}
	for _, c := range claims {
		enrolment := v.byID[c.Enrolment]
		if enrolment == nil || enrolment.Kind != agentEnrolment {
			continue
		}
		times[enrolment.Name] = append(times[enrolment.Name], c.At)
		if !signers[enrolment] {
			signers[enrolment] = true
			for _, key := range enrolment.revokers() {
				revocable[key] = append(revocable[key], enrolment)
			}
		}
	}
	records := encodedWhere(v.records, func(r *record) bool {
		switch r.Kind {
		case agentRevocation, nodeRevocation:
			e := ending{issued: r.Issued, follows: r.Follows, unseen: r.Unseen}
			return slices.ContainsFunc(revocable[endingKey{r.Kind, r.Name}], func(enrolment *record) bool { return e.covers(enrolment, r.Kind) })
		case void:
			return slices.ContainsFunc(times[r.Name], Void{Since: r.Since, Until: r.Until}.Covers)
		case namedVoid:
			return slices.ContainsFunc(Void{Claims: string(r.Claims)}.Named(), func(id claim.ID) bool { _, held := claims[id]; return held })
		case featureLevel:
			return withLevel && r.Level == CountingLevel
		case withholding:
			_, held := claims[r.Claim]
			return held
		}
		return signers[r]
	})
	slices.SortFunc(records, bytes.Compare)
	return records
}

// signedProofsLevel is the feature level from which a lab has no node that writes an unsigned proof.
const signedProofsLevel = 5

// HasOnlySignedProofs reports whether some agent was enrolled at that level. A proof cannot have its claims without its enrolment.
func (v *View) HasOnlySignedProofs() bool {
	return len(encodedWhere(v.records, func(r *record) bool { return r.SignedProofs })) > 0
}

// AgentThatSigned returns the agent of an enrolment, if an authority has signed that, and the agent's key a message.
func AgentThatSigned(authority sig.PublicKey, enrolment, message, signature []byte) (Agent, error) {
	if _, err := NewRegistry(authority).Add(enrolment); err != nil {
		return Agent{}, err
	}
	r, err := decodeRecord(enrolment)
	if err != nil || r.Kind != agentEnrolment {
		return Agent{}, errors.New("its record is no agent's enrolment")
	}
	if len(signature) != len(sig.Signature{}) || !r.verifier.Verify(message, sig.Signature(signature)) {
		return Agent{}, errors.New("its signature is wrong")
	}
	return Agent{Name: r.Name, Node: r.Node}, nil
}
