package api

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/query/explain"
)

// maxTestimonyBytes bounds the witnesses and retractions that one explanation quotes. Past it, it says that there is more.
const maxTestimonyBytes = explain.MostQuoted

type explainParams struct {
	ID    string `path:"id"`
	Limit int    `query:"limit" minimum:"1" maximum:"1000" default:"1000" doc:"The most items in each list."`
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
	found, err := explain.Finding(c, s.Queries, id, params.Limit)
	if err != nil {
		return client.Explanation{}, err
	}
	return s.explain(c, &found)
}

func (s *server) explainClaim(c *call, params *explainParams) (client.Explanation, error) {
	held, err := s.lookUpAccepted("id", params.ID)
	if err != nil {
		return client.Explanation{}, err
	}
	found, err := explain.Claim(c, s.Queries, held.ID, params.Limit)
	if err != nil {
		return client.Explanation{}, goneSince(err)
	}
	e, err := s.explain(c, &found)
	e.Claim = new(listedClaimOf(&found.Claim))
	return e, goneSince(err)
}

// explain adds to the store's explanation what its retractions say.
func (s *server) explain(c *call, found *explain.Explanation) (client.Explanation, error) {
	e := client.Explanation{
		Finding: findingOf(found.Finding), Count: len(found.Witnesses), Standing: found.Standing, OwnEvidence: found.OwnEvidence,
		SharedEvidence: mapped(found.Shared, sharedOf), Changed: mapped(found.Changed, changedOf),
		Echoes: found.Finding.Claims - found.Finding.Count,
		Rivals: mapped(found.Rivals, findingOf), Similar: mapped(found.Similar, findingOf), View: c.view(),
		Members: mapped(found.Members, findingOf), Links: mapped(found.Links, linkOf), GroupTooLarge: found.TooLarge, Alike: mapped(found.Alike, findingOf),
		JoinedRivals: mapped(found.JoinedRivals, findingOf),
	}
	e.Concerning, e.ConcerningPartial = mapped(found.Concerning, findingOf), found.ConcerningPartial
	if found.Resolve != nil {
		e.Resolve = new(listedClaimOf(found.Resolve))
	}
	q := quoter{queries: s.Queries}
	e.Witnesses, e.Uncounted = q.testimony(found.Testimony), q.uncounted(found.Uncounted)
	if j := found.Joined; j != nil {
		e.Joined = &client.JoinedWitnesses{
			Witnesses: q.testimony(j.Testimony), Uncounted: q.uncounted(j.Uncounted), OwnEvidence: j.OwnEvidence, SharedEvidence: mapped(j.Shared, sharedOf),
			Changed: mapped(j.Changed, changedOf),
		}
	}
	e.More = found.More || q.bytes > maxTestimonyBytes || len(e.Witnesses) < e.Count
	e.SeenSince = q.testimony(found.SeenSince)
	return e, q.err
}

// quoter counts the bytes that an explanation quotes, and keeps the first error.
type quoter struct {
	queries *query.Queries
	bytes   int
	err     error
}

func (q *quoter) testimony(claims []query.Resolved) (list []client.Testimony) {
	for i := range claims {
		list, q.bytes = append(list, testimonyOf(&claims[i])), q.bytes+claims[i].Block.Size()
	}
	return list
}

func (q *quoter) uncounted(all []explain.Uncounted) (list []client.Uncounted) {
	for _, u := range all {
		shown := client.Uncounted{Witness: client.Witness{Origin: u.Origin, ID: u.ID.String()}, Reason: client.Reason(u.Reason), CopyOf: u.CopyOf}
		if u.By != (claim.ID{}) {
			shown.By = u.By.String()
		}
		if shown.Reason == client.Retracted && q.bytes <= maxTestimonyBytes && q.err == nil {
			var retraction query.Resolved
			retraction, q.err = q.queries.Claim(u.By)
			shown.Body, q.bytes = retraction.Body, q.bytes+retraction.Block.Size()
		}
		list = append(list, shown)
	}
	return list
}

func testimonyOf(held *query.Resolved) client.Testimony {
	c := listedClaimOf(held)
	return client.Testimony{
		Witness: client.Witness{Origin: c.Agent, ID: c.ID}, Kind: c.Kind, Node: held.Node, At: c.At,
		Subject: c.Subject, Verdict: c.Verdict, Body: c.Body, Evidence: c.Evidence, Confidence: c.Confidence,
		SameAs: c.SameAs, Copied: held.Why == query.Copied,
		Run: c.Run, Method: c.Method, BuiltAt: c.BuiltAt, About: c.About, Retracted: c.Retracted, WithdrawnBy: c.WithdrawnBy, Withheld: c.Withheld,
	}
}

func sharedOf(shared query.SharedEvidence) client.SharedEvidence {
	return client.SharedEvidence{Evidence: evidenceOf(shared.Evidence).WithoutBytes(), Origins: shared.Origins, Withheld: shared.Withheld}
}

func changedOf(c explain.Changed) client.ChangedVerdict {
	return client.ChangedVerdict{
		Witness: client.Witness{Origin: c.Origin, ID: c.ID.String()}, At: timeOf(c.At), Finding: c.Finding.String(), Verdict: c.Verdict,
	}
}
