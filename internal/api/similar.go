package api

import (
	"net/http"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/similar"
)

type similarParams struct {
	Limit int `query:"limit" minimum:"1" maximum:"25" default:"5" doc:"The most matches."`
}

type similarToParams struct {
	ID    string `query:"id" doc:"A finding's or a claim's. Its own subject and the findings that are joined with it are left out."`
	Text  string `query:"text" maxLength:"1024" doc:"Some words, in place of id."`
	Limit int    `query:"limit" minimum:"1" maximum:"25" default:"5" doc:"The most matches."`
}

// maxQuestionBytes holds a question at its limits, even with each of its bytes escaped.
const maxQuestionBytes = 512 << 10

func (s *server) routeSimilar() {
	read(s, "similar-to", "/v1/similar", "List the findings that are like a finding, a claim or some words", inTurn(s, s.similarTo))
	answer(s, route{
		id: "similar", method: http.MethodPost, path: "/v1/similar", current: true,
		summary: "List the findings that are like a crash or a text; publish nothing", takes: jsonOf[client.Example](s),
	}, s.similar)
}

func (s *server) similar(c *call, params *similarParams) (client.Matches, error) {
	search := inTurn(s, func(c *call, asked *similar.Statement) (client.Matches, error) {
		return s.similarToText(c, asked, params.Limit)
	})
	return withJSON(s, c, maxQuestionBytes, func(c *call, q client.Example) (client.Matches, error) {
		switch {
		case len(q.Subject) > claim.MaxSubject:
			return client.Matches{}, invalid("subject", "is longer than %d bytes", claim.MaxSubject)
		case len(q.Body) > claim.MaxBody:
			return client.Matches{}, invalid("body", "is longer than %d bytes", claim.MaxBody)
		case strings.TrimSpace(q.Subject+q.Body) == "":
			return client.Matches{}, invalid("body", "is needed, or a subject")
		}
		return search(c, &similar.Statement{Subject: claim.NormalSubject(q.Subject), Body: q.Body})
	})
}

func (s *server) similarToText(c *call, asked *similar.Statement, limit int) (client.Matches, error) {
	found, err := s.Queries.SimilarTo(c, *asked, limit)
	return client.Matches{Matches: mapped(found, matchOf), View: c.view()}, err
}

func (s *server) similarTo(c *call, params *similarToParams) (client.Matches, error) {
	if (params.ID == "") == (params.Text == "") {
		return client.Matches{}, invalid("id", "is needed, or else text")
	} else if params.ID == "" {
		return s.similarToText(c, &similar.Statement{Body: params.Text}, params.Limit)
	}
	id, said, err := s.findingAndText(params.ID)
	if err != nil {
		return client.Matches{}, err
	}
	found, err := s.Queries.SimilarToFinding(c, id, said, params.Limit)
	return client.Matches{Matches: mapped(found, matchOf), View: c.view()}, err
}

// findingAndText returns the finding that an id names and, if it is that of a claim which states something, that claim's text.
func (s *server) findingAndText(text string) (id claim.FindingID, said *similar.Statement, err error) {
	if !strings.Contains(text, "-") {
		id, err = parseFindingID("id", text)
		return id, nil, err
	}
	held, err := s.lookUpAccepted("id", text)
	if held.Kind != claim.Retract && held.Kind != claim.Resolve {
		said = &similar.Statement{Subject: held.Subject, Body: held.Body}
	}
	return held.Finding, said, err
}

func matchOf(m query.Match) client.Match {
	return client.Match{Finding: findingOf(m.Finding), Score: m.Score, Why: m.Why}
}
