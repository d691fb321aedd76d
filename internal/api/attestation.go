package api

import "tallowreach.example/echomem/client"

type attestationParams struct {
	ID     string `path:"id"`
	SHA256 string `query:"sha256" required:"true" pattern:"^[0-9a-f]{64}$" doc:"That of the proof."`
}

// attest signs the node's own count beside the hash, so no caller gets its word for a proof that shows more. It signs with the caller's key,
// as it does a claim, since the node's own enrolment has its address, and a proof goes to strangers.
func (s *server) attest(c *call, params *attestationParams) (client.Attestation, error) {
	found, err := s.getFinding(c, &findingParams{ID: params.ID})
	if err != nil {
		return client.Attestation{}, err
	}
	a := client.Attestation{
		SHA256: params.SHA256, Finding: found.ID, Count: found.Count, OpenCount: found.OpenCount,
		View: c.view(), Stale: !answers(&c.peers), Enrolment: c.agent.Record(),
	}
	signature := c.agent.Key.Sign(a.SignedMessage())
	a.Signature = signature[:]
	return a, nil
}
