package api

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/store"
)

// Bounds on one explanation. Past them it says that there is more.
const (
	maxTestimonyBytes = 4 << 20
	maxRivals         = 100
)

type explainParams struct {
	ID    string `path:"id"`
	Limit int    `query:"limit" minimum:"1" maximum:"1000" default:"1000" doc:"The most witnesses, and the most rivals, to list."`
}

func (s *server) routeExplanations() {
	read(s, "explain-finding", "/v1/findings/{id}/explain", "Say why a finding has its count", inTurn(s, s.explainFinding))
	read(s, "explain-claim", "/v1/claims/{id}/explain", "Say why a claim has its count", inTurn(s, s.explainClaim))
}

func (s *server) explainFinding(c *call, params *explainParams) (client.Explanation, error) {
	id, err := parseFindingID("id", params.ID)
	if err != nil {
		return client.Explanation{}, err
	}
	finding, witnesses, err := s.Store.Finding(id)
	if err != nil {
		return client.Explanation{}, err
	}
	return s.explain(c, finding, witnesses, params.Limit)
}

func (s *server) explainClaim(c *call, params *explainParams) (client.Explanation, error) {
	held, err := s.lookUpAccepted("id", params.ID)
	if err != nil {
		return client.Explanation{}, err
	}
	roots, err := s.Store.Roots(c, held.ID)
	if err != nil {
		return client.Explanation{}, err
	}
	finding, _, err := s.Store.Finding(held.Finding)
	if err != nil {
		return client.Explanation{}, err
	}
	e, err := s.explain(c, finding, roots.Witnesses, params.Limit)
	e.Claim = new(claimOf(&held))
	return e, err
}

// explain describes a count from its witnesses, of which there is one for each counted origin.
func (s *server) explain(c *call, finding store.Finding, witnesses []store.Witness, limit int) (e client.Explanation, err error) {
	e = client.Explanation{
		Finding: findingOf(finding), Count: len(witnesses), Echoes: finding.Claims - finding.Count,
		View: c.view(),
	}
	if e.Witnesses, err = s.testimonies(witnesses[:min(len(witnesses), limit)]); err != nil {
		return e, err
	}
	e.SharedEvidence = sharedEvidence(e.Witnesses)
	e.Rivals, e.More, err = s.rivals(c, finding, min(limit, maxRivals))
	e.More = e.More || len(e.Witnesses) < len(witnesses)
	return e, err
}

func (s *server) testimonies(witnesses []store.Witness) (list []client.Testimony, err error) {
	size := 0
	for _, w := range witnesses {
		if size > maxTestimonyBytes {
			break
		}
		held, err := s.Store.Claim(w.ID)
		if err != nil {
			return nil, err
		}
		size += held.Block.Size()
		c := claimOf(&held)
		list = append(list, client.Testimony{
			Witness: witnessOf(w), At: c.At, Subject: c.Subject, Verdict: c.Verdict, Body: c.Body,
			Evidence: c.Evidence, Confidence: c.Confidence,
		})
	}
	return list, nil
}

// sharedEvidence finds each URI and each hash that several witnesses gave, the most shared first.
func sharedEvidence(testimonies []client.Testimony) []client.SharedEvidence {
	var shared []client.SharedEvidence
	position := map[client.Evidence]int{}
	for _, t := range testimonies {
		for _, e := range t.Evidence {
			for _, part := range []client.Evidence{{URI: e.URI}, {SHA256: e.SHA256}} {
				i, seen := position[part]
				switch {
				case part == client.Evidence{}:
				case !seen:
					position[part] = len(shared)
					shared = append(shared, client.SharedEvidence{Evidence: part, Origins: []string{t.Origin}})
				case shared[i].Origins[len(shared[i].Origins)-1] != t.Origin:
					shared[i].Origins = append(shared[i].Origins, t.Origin)
				}
			}
		}
	}
	shared = slices.DeleteFunc(shared, func(e client.SharedEvidence) bool { return len(e.Origins) < 2 })
	slices.SortStableFunc(shared, func(a, b client.SharedEvidence) int { return cmp.Compare(len(b.Origins), len(a.Origins)) })
	return shared
}

// rivals returns the other findings on a finding's subject, highest count first.
func (s *server) rivals(ctx context.Context, finding store.Finding, limit int) (rivals []client.Finding, more bool, err error) {
	found, next, err := s.Store.Findings(ctx, store.FindingQuery{Subject: finding.Subject, Limit: client.MaxLimit})
	found = slices.DeleteFunc(found, func(f store.Finding) bool { return f.ID == finding.ID })
	slices.SortStableFunc(found, func(a, b store.Finding) int { return cmp.Compare(b.Count, a.Count) })
	return mapped(found[:min(len(found), limit)], findingOf), next != "" || len(found) > limit, err
}
