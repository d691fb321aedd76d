package mcpserver

import (
	"context"
	"fmt"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

const explainDescription = `Say why a finding or a claim has its count. Use it before you escalate or rely on one.
Gives the witnesses with their evidence, any evidence that several of them share (a sign that they were not independent), how many messages were mere echoes, and the subject's other verdicts. For a claim id it also gives that claim in full.`

type explainInput struct {
	ID string `json:"id" jsonschema:"A finding id or a claim id, as another tool returned it."`
}

type explainAnswer struct {
	standing
	Claim          *shownClaim      `json:"claim,omitempty"`
	ClaimCount     *int             `json:"claim_count,omitempty" jsonschema:"The different observers at or beneath the claim. The witnesses are then these."`
	Witnesses      []shownClaim     `json:"witnesses"`
	LeftOut        int              `json:"witnesses_left_out,omitempty"`
	SharedEvidence []sharedEvidence `json:"shared_evidence"`
	Claims         []shownClaim     `json:"claims,omitempty" jsonschema:"For a finding without witnesses, claims that make the statement."`
	Lab            lab              `json:"lab"`
}

type sharedEvidence struct {
	Origins   []string `json:"origins"`
	Untrusted evidence `json:"untrusted"`
}

func (s *server) explain(ctx context.Context, in explainInput) (explainAnswer, error) {
	id, _, err := pasted.ID(in.ID)
	if err != nil {
		return explainAnswer{}, err
	}
	e, err := s.node.Explain(ctx, id)
	if err != nil {
		return explainAnswer{}, err
	}
	unobserved, err := s.claimsIfUnobserved(ctx, e)
	if err != nil {
		return explainAnswer{}, err
	}
	out := explainAnswer{standing: standingOf(e, detailed), Witnesses: s.showWitnesses(e, detailed), Lab: labOf(e.View)}
	out.LeftOut, out.SharedEvidence = e.Count-len(out.Witnesses), s.showShared(e)
	if e.Claim != nil {
		out.Claim, out.ClaimCount = new(s.show(*e.Claim, e.Finding.ID, whole)), &e.Count
	}
	for _, c := range unobserved {
		out.Claims = append(out.Claims, s.show(c, e.Finding.ID, detailed))
	}
	return out, nil
}

func (s *server) showShared(e client.Explanation) []sharedEvidence {
	shown := []sharedEvidence{}
	for _, shared := range first(e.SharedEvidence, detailed.evidence) {
		s.shown.add(e.Finding.ID, e.Witnesses[0].ID, shared.Evidence) // sharing takes witnesses
		shown = append(shown, sharedEvidence{first(shared.Origins, detailed.claims), evidence(shared.Evidence)})
	}
	return shown
}

func (a explainAnswer) headline() string {
	text := a.standing.headline() + fmt.Sprintf(" Echoes among the messages: %d.", a.Echoes)
	if a.ClaimCount != nil {
		text += fmt.Sprintf(" This claim rests on %s.", terminal.Plural(*a.ClaimCount, "independent observer"))
	}
	if len(a.SharedEvidence) > 0 {
		text += " Some witnesses gave the same evidence, so they may not be independent."
	}
	return text + a.Lab.warning()
}
