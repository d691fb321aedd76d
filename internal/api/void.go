package api

import (
	"context"
	"errors"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
)

type voidParams struct {
	Agent string `query:"agent" required:"true"`
	Since string `query:"since" doc:"RFC 3339. The lowest at."`
	Until string `query:"until" doc:"RFC 3339. The claims have a lower at than this."`
	After string `query:"after" doc:"In place of since and until: the id of a claim. The void is of what the agent published after it, and of its pending claims."`
}

var doubts = map[query.Doubt]string{
	query.SignedElsewhere: "only the node that signed a claim knows when it was published, so run this there",
	query.Unrecorded:      "this node has no record of when some came, so give a span that holds their dates",
	query.Stepped:         "this node's clock stepped in or beside the span, so give --after with the last claim that is to stay",
	query.Waiting:         "no node notes when a pending claim came, so give --after, which covers them all",
	query.TooMany:         fmt.Sprintf("one void names at most %d claims, so run it again, or revoke the agent", identity.MostNamed),
}

func (s *server) previewVoid(j *job, params *voidParams) (none client.Falls, _ error) {
	view := s.Registry.View()
	spans, err := params.spans()
	if err != nil {
		return none, err
	}
	if _, known := view.Agent(params.Agent); !known {
		return none, notEnrolled("agent", params.Agent)
	}
	search, err := s.planVoid(params, spans)
	if err != nil {
		return none, err
	}
	strays, err := s.findStrays(j, &search)
	if err != nil {
		return none, err
	}
	unsearched := s.unsearchedHomes(j, &search) // first, so that whatever comes meanwhile is found
	found, err := search.run(j)
	if err != nil {
		return none, err
	}
	s.addStrays(&found, &search, strays)
	shown := client.Misdated{Uncovered: found.Uncovered, UncoveredIDs: idStrings(found.UncoveredIDs), Doubts: unsearched}
	for _, doubt := range found.Doubts {
		shown.Doubts = append(shown.Doubts, doubts[doubt])
	}
	if len(found.Named) > 0 && view.Level() < identity.NamedVoidLevel {
		shown.Uncovered, found.Named = shown.Uncovered+len(found.Named), nil
		shown.Doubts = append(shown.Doubts, "a void can name claims only after `echomem upgrade finalize`, so run this again then")
	}
	for _, c := range found.Named {
		shown.Named = append(shown.Named, client.NamedClaim{ID: c.ID.String(), At: timeOf(c.At)})
	}
	if len(found.Named) > 0 && len(spans) > 0 {
		shown.Spans = "only the void of 0.6.0 or later can withdraw the named claims"
	}
	falls, err := s.preview(j, view.IfVoided(params.Agent, found.Named, spans...))
	if len(shown.Named)+len(shown.Doubts) > 0 {
		falls.Misdated = shown
	}
	return falls, err
}

// spans returns the span of dates, or none if the void goes by a claim.
func (p *voidParams) spans() ([]identity.Void, error) {
	switch {
	case p.After != "" && p.Since+p.Until != "":
		return nil, invalid("after", "stands in place of since and until")
	case p.After != "":
		return nil, nil
	case p.Since == "":
		return nil, invalid("since", "is required, unless after is given")
	case p.Until == "":
		return nil, invalid("until", "is required, unless after is given")
	}
	since, err := parseLowerBound("since", p.Since)
	if err != nil {
		return nil, err
	}
	until, err := parseUpperBound("until", p.Until)
	if err == nil && until <= since {
		err = invalid("until", "must lie after since")
	}
	return []identity.Void{{Since: since, Until: until - 1}}, err // a void's record includes its end
}

// A voidSearch looks for the claims that a void must name.
type voidSearch struct {
	agent string
	// since is the earliest that they can have been published, and spans what the void covers by date.
	since uint64
	spans []identity.Void
	run   func(context.Context) (query.Misdated, error)
}

func (s *server) planVoid(params *voidParams, spans []identity.Void) (voidSearch, error) {
	search := voidSearch{agent: params.Agent, spans: spans}
	if len(spans) > 0 {
		search.since = spans[0].Since
		search.run = func(ctx context.Context) (query.Misdated, error) {
			return s.Queries.Misdated(ctx, params.Agent, s.Node, spans[0])
		}
		return search, nil
	}
	after, err := claim.ParseID(params.After)
	if err != nil {
		return search, invalid("after", "%v", err)
	}
	if held, err := s.Queries.Claim(after); err == nil {
		search.since = held.At
	}
	search.run = func(ctx context.Context) (query.Misdated, error) {
		found, err := s.Queries.MadeAfter(ctx, params.Agent, s.Node, after)
		if errors.Is(err, query.ErrNotFound) {
			err = refuseField(client.ProblemNotFound, "after", "this node has accepted no claim with that id")
		}
		return found, err
	}
	return search, nil
}
