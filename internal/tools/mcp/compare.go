package mcp

import (
	"context"
	"fmt"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
)

const compareDescription = `Say whether claim b adds independent support to claim a, or only repeats it. Use it when a second report seems to confirm a first.
The relation is echo (b rests on nothing new), same_origin (new observations, but by the same agents), overlapping or independent. It compares who observed, not what they said.
Whatever the relation, the observations counted in copied are copies, or only repeat a run that a rests on, and are no corroboration.`

type compareInput struct {
	A string `json:"a" jsonschema:"The id of the claim that you already have."`
	B string `json:"b" jsonschema:"The id of the claim that may add to it."`
	staleInput
}

type compareAnswer struct {
	client.Comparison
	FindingA tally `json:"finding_a"`
	FindingB tally `json:"finding_b"`
	Lab      lab   `json:"lab"`
}

func (s *server) compare(ctx context.Context, in compareInput) (out compareAnswer, err error) {
	ids, err := pasted.ClaimIDs(in.A, in.B)
	if err != nil {
		return out, err
	}
	r, err := s.read(ctx, in.staleInput)
	if err != nil {
		return out, err
	}
	if out.Comparison, err = r.Compare(ctx, ids[0], ids[1]); err != nil {
		return out, err
	}
	a, err := r.explain(ctx, ids[0], briefLimit)
	if err != nil {
		return out, err
	}
	b, err := r.explain(ctx, ids[1], briefLimit)
	return fit(brief, func(x extent) compareAnswer {
		return compareAnswer{out.Comparison, tallyOf(a, x), tallyOf(b, x), r.lab()}
	}), err
}

func (a compareAnswer) headline() string {
	findings := a.FindingA.headline() + " Both claims belong to this finding."
	if a.FindingA.Finding != a.FindingB.Finding {
		findings = fmt.Sprintf("%s [finding_a]\n%s [finding_b]\nThe claims make different statements.", a.FindingA.headline(), a.FindingB.headline())
	}
	return fmt.Sprintf("%s\nRelation %s.%s", findings, a.Verdict(), a.Lab.warning())
}
