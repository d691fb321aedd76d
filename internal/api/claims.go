package api

import (
	"cmp"
	"errors"
	"net/http"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

type idParams struct {
	ID string `path:"id"`
}

type blockParams struct {
	ID string `path:"id"`
	OperatorParams
}

type compareParams struct {
	A string `query:"a" required:"true" doc:"The claim already in hand."`
	B string `query:"b" required:"true" doc:"The claim that may add to it."`
}

type claimsParams struct {
	Finding string `query:"finding"`
	Agent   string `query:"agent"`
	On      string `query:"on" doc:"A claim's id. Only the claims that have it as a parent."`
	About   string `query:"about" doc:"A claim's or finding's id, held or not. Only the observations and derivations that name it in about. A finding stands for its claims too, and for its group."`
	Since   string `query:"since" doc:"RFC 3339. The lowest clock of an id."`
	Until   string `query:"until" doc:"RFC 3339. Ids have a lower clock than this."`
	Status  string `query:"status" enum:"accepted,pending"`
	Limit   int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	After   string `query:"after" doc:"The next of the page before."`
}

type idsParams struct {
	Limit int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	After string `query:"after" doc:"Any id, held or not."`
}

func (s *server) routeClaims() {
	handle(s, route{
		id: "get-claim", method: http.MethodGet, path: "/v1/claims/{id}",
		summary: "Read a claim: 200 if accepted, 202 if pending",
		current: true, slots: s.limits.reads,
		gives: map[int]content{http.StatusOK: jsonOf[client.Claim](s), http.StatusAccepted: jsonOf[client.Claim](s)},
	}, s.getClaim)
	read(s, "get-block", "/v1/claims/{id}/block", "Read a claim as it was signed", lookupOnDisk(s, s.getBlock))
	read(s, "get-roots", "/v1/claims/{id}/roots", "Count the observations at or beneath a claim", inTurn(s, s.getRoots))
	read(s, "compare", "/v1/compare", "Say what claim b adds to claim a", inTurn(s, s.compare))
	read(s, "list-claims", "/v1/claims", "List claims", inTurn(s, s.listClaims))
	read(s, "list-ids", "/v1/ids", "List the ids of accepted claims, in order", lookupOnDisk(s, s.listIDs))
}

// lookUp returns the claim, accepted or pending, that a parameter names.
func (s *server) lookUp(field, text string) (query.Resolved, error) {
	id, err := parseID(field, text)
	if err != nil {
		return query.Resolved{}, err
	}
	held, err := s.Queries.Claim(id)
	if errors.Is(err, query.ErrNotFound) {
		return held, s.notHeld(field, id)
	}
	return held, err
}

// lookUpAccepted is lookUp for the calls that need a claim's ancestors.
func (s *server) lookUpAccepted(field, text string) (query.Resolved, error) {
	held, err := s.lookUp(field, text)
	if err == nil && held.Pending {
		r := refuseField(client.ProblemPending, field, "the claim is pending: it waits for the ids in missing, and has no count yet")
		r.Missing = idStrings(held.Missing)
		return held, cmp.Or(s.refuseStranded(field, &held), error(r))
	}
	return held, err
}

func (s *server) getClaim(c *call, params *idParams) error {
	held, err := lookupOnDisk(s, func(*call, *idParams) (query.Resolved, error) { return s.lookUp("id", params.ID) })(c, params)
	if err != nil {
		return err
	}
	if held.Pending {
		if err := s.refuseStranded("id", &held); err != nil {
			return err
		}
		return c.reply(http.StatusAccepted, new(claimOf(&held)))
	}
	return c.reply(http.StatusOK, new(claimOf(&held)))
}

func (s *server) getBlock(_ *call, params *blockParams) (client.Block, error) {
	held, err := s.lookUp("id", params.ID)
	if err == nil && held.Withheld && held.Kind != claim.Relay { // a relay's block has none of its source's text
		err = s.requireOperator(params.OperatorToken, "to read the block of a claim that is withheld")
	}
	return blockOf(held.ID, &held.Block), err
}

func (s *server) getRoots(c *call, params *idParams) (client.Roots, error) {
	held, err := s.lookUpAccepted("id", params.ID)
	if err != nil {
		return client.Roots{}, err
	}
	roots, err := s.Queries.Roots(c, held.ID)
	return client.Roots{Count: roots.Count, Standing: roots.Standing, Roots: roots.Roots, Witnesses: mapped(roots.Witnesses, witnessOf)}, goneSince(err)
}

func (s *server) compare(c *call, params *compareParams) (client.Comparison, error) {
	a, err := s.lookUpAccepted("a", params.A)
	if err != nil {
		return client.Comparison{}, err
	}
	b, err := s.lookUpAccepted("b", params.B)
	if err != nil {
		return client.Comparison{}, err
	}
	found, err := s.Queries.Compare(c, a.ID, b.ID)
	comparison := client.Comparison{
		Shared: found.Shared, OnlyA: found.OnlyA, OnlyB: found.OnlyB, NewOrigins: found.NewOrigins,
		Relation: client.Relation(found.Relation()), Copied: found.Copied,
	}
	if !found.RunsCompared() {
		comparison.Copied = client.NotCompared
	}
	return comparison, goneSince(err)
}

func (p *claimsParams) query() (q query.ClaimQuery, err error) {
	q = query.ClaimQuery{Agent: p.Agent, Pending: p.Status == string(client.Pending), Limit: p.Limit, After: p.After}
	if p.Finding != "" {
		finding, err := parseFindingID("finding", p.Finding)
		if err != nil {
			return q, err
		}
		q.Finding = &finding
	}
	if q.On, err = parseOptionalID("on", p.On); err != nil {
		return q, err
	}
	if finding, notOne := claim.ParseFindingID(p.About); notOne == nil {
		q.About = new(finding.AsAbout())
	} else if q.About, err = parseOptionalID("about", p.About); err != nil {
		return q, err
	}
	if q.Since, err = parseLowerBound("since", p.Since); err != nil {
		return q, err
	}
	q.Until, err = parseUpperBound("until", p.Until)
	return q, err
}

func parseOptionalID(field, text string) (*claim.ID, error) {
	if text == "" {
		return nil, nil
	}
	id, err := parseID(field, text)
	return &id, err
}

func (s *server) listClaims(c *call, params *claimsParams) (client.ClaimPage, error) {
	q, err := params.query()
	if err != nil {
		return client.ClaimPage{}, err
	}
	held, next, err := s.Queries.Claims(c, q)
	return client.ClaimPage{Claims: mapped(held, func(r query.Resolved) client.Claim { return listedClaimOf(&r) }), Next: next}, err
}

func (s *server) listIDs(_ *call, params *idsParams) (page client.IDPage, err error) {
	var after claim.ID
	if params.After != "" {
		if after, err = parseID("after", params.After); err != nil {
			return page, err
		}
	}
	ids, err := s.Store.IDs(after, params.Limit+1)
	if len(ids) > params.Limit {
		ids = ids[:params.Limit]
		page.Next = ids[len(ids)-1].String()
	}
	page.IDs = idStrings(ids)
	return page, err
}
