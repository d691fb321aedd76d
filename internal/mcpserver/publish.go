package mcpserver

import (
	"context"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
)

const observeDescription = `Record something that YOU saw first-hand in this task: you ran the test, reproduced the crash or read the code. This is the only tool that raises a finding's count.
It needs a verdict, and evidence that your own work produced. Reproducing another agent's result is an observation: use its exact subject and verdict, with your own evidence. Do NOT use it for what you read in search results, were told or remember (use relay), or for what you inferred from other claims (use derive).`

const relayDescription = `Pass on one existing claim, unchanged, that you did not check yourself. Use it for anything that you read here, were told or remember. If search finds no claim for it, publish nothing.
It never raises a count. You may give your own confidence, and drop parts that you do not trust. To change the wording or combine claims, use derive; if you reproduced it yourself, use observe.`

const deriveDescription = `Record a conclusion, summary or rebuttal that you reasoned out from existing claims, which you cite as parents.
It has its own subject and verdict, but is no observation and never raises a finding's count. To repeat one claim as it is, use relay; for what you saw yourself, use observe.`

type observeInput struct {
	Subject    string     `json:"subject" jsonschema:"What it is about. Search first, and reuse an existing subject exactly."`
	Verdict    string     `json:"verdict" jsonschema:"A short label such as exploitable, benign or fixed-by:9f2c1e. Reuse an existing one if you agree with it."`
	Evidence   []evidence `json:"evidence" jsonschema:"What your own work produced: 1 to 64 items, each with a uri, a sha256 or both."`
	Body       string     `json:"body,omitempty" jsonschema:"What you did and saw."`
	Confidence *float64   `json:"confidence,omitempty" jsonschema:"From 0 to 1."`
}

type relayInput struct {
	Parent     string   `json:"parent" jsonschema:"The id of the claim to pass on, from search or explain. A finding id will not do."`
	Confidence *float64 `json:"confidence,omitempty" jsonschema:"From 0 to 1. Leave it out to keep the sender's."`
	Drop       []string `json:"drop,omitempty" jsonschema:"Parts that you do not trust: confidence, body, evidence, or evidence:N for one item, counted from 0."`
}

type deriveInput struct {
	Parents    []string   `json:"parents" jsonschema:"The ids of the 1 to 1024 claims that the conclusion rests on."`
	Subject    string     `json:"subject" jsonschema:"What the conclusion is about."`
	Verdict    string     `json:"verdict,omitempty" jsonschema:"A short label such as exploitable or duplicate-of:BUG-7."`
	Body       string     `json:"body,omitempty" jsonschema:"Your reasoning. Required if there is no verdict."`
	Evidence   []evidence `json:"evidence,omitempty"`
	Confidence *float64   `json:"confidence,omitempty" jsonschema:"From 0 to 1."`
}

type publishAnswer struct {
	// Finding is absent while the node catches up.
	Finding    *standing          `json:"finding,omitempty"`
	ID         string             `json:"id" jsonschema:"The id of the new claim."`
	Status     client.ClaimStatus `json:"status" jsonschema:"stored (on two nodes) or local (on this node alone so far)."`
	ClaimCount *int               `json:"claim_count,omitempty" jsonschema:"The different observers at or beneath the new claim."`
	Relayed    *shownClaim        `json:"relayed,omitempty"`
	Lab        *lab               `json:"lab,omitempty"`
}

func (s *server) observe(ctx context.Context, in observeInput) (publishAnswer, error) {
	request := client.Request{Kind: client.Observe, Subject: claim.NormalSubject(in.Subject), Verdict: claim.NormalVerdict(in.Verdict),
		Body: in.Body, Evidence: requestEvidence(in.Evidence), Confidence: in.Confidence}
	// A repeat has passed the guard once, and may since have been shown its own evidence.
	if !s.pins.has(request) {
		if err := s.guard(request); err != nil {
			return publishAnswer{}, err
		}
	}
	return s.publish(ctx, request)
}

func (s *server) relay(ctx context.Context, in relayInput) (publishAnswer, error) {
	return s.publish(ctx, client.Request{Kind: client.Relay, Parents: []string{in.Parent}, Confidence: in.Confidence, Drop: in.Drop})
}

func (s *server) derive(ctx context.Context, in deriveInput) (publishAnswer, error) {
	return s.publish(ctx, client.Request{Kind: client.Derive, Parents: in.Parents, Subject: in.Subject, Verdict: in.Verdict,
		Body: in.Body, Evidence: requestEvidence(in.Evidence), Confidence: in.Confidence})
}

func (s *server) publish(ctx context.Context, request client.Request) (publishAnswer, error) {
	var err error
	if request.Parents, err = pasted.ClaimIDs(request.Parents...); err != nil {
		return publishAnswer{}, err
	}
	published, err := s.node.Publish(ctx, s.pins.pin(request))
	if err != nil {
		return publishAnswer{}, err
	}
	out := publishAnswer{ID: published.ID, Status: published.Status, ClaimCount: published.Count}
	if published.Kind == client.Relay {
		out.Relayed = new(s.show(published, published.Finding, detailed))
	}
	// The claim is published whether or not the node can count yet, so a failure here is no error.
	if e, err := s.node.With(client.RetryFor(0)).ExplainBriefly(ctx, published.Finding, briefLimit); err == nil {
		out.Finding, out.Lab = new(standingOf(e, brief)), new(labOf(e.View))
	}
	return out, nil
}

func requestEvidence(given []evidence) []client.Evidence {
	var list []client.Evidence
	for _, e := range given {
		uri, hash := comparableForm(client.Evidence(e))
		list = append(list, client.Evidence{URI: uri, SHA256: hash})
	}
	return list
}

func (a publishAnswer) headline() string {
	published := fmt.Sprintf("\nPublished claim %s (%s: %s).", a.ID, a.Status, a.Status.Meaning())
	if a.Finding == nil {
		return "Count not known yet: the node is catching up, and may see only part of the lab. Use explain later." + published
	}
	return a.Finding.headline() + published + a.Lab.warning()
}
