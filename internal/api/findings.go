package api

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/store"
)

type findingsParams struct {
	Subject  string `query:"subject"`
	Prefix   string `query:"prefix" doc:"The start of the subject."`
	Verdict  string `query:"verdict"`
	MinCount int    `query:"min_count" minimum:"0"`
	MinCited int    `query:"min_cited" minimum:"0"`
	Limit    int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	After    string `query:"after" doc:"The next of the page before."`
}

func (s *server) routeFindings() {
	read(s, "list-findings", "/v1/findings", "List findings", inTurn(s, s.listFindings))
	read(s, "get-finding", "/v1/findings/{id}", "Read a finding, with a witness for each origin in its count", s.getFinding)
}

// query normalises the filters as publishing normalises the text. A prefix keeps its trailing space.
func (p *findingsParams) query() (store.FindingQuery, error) {
	q := store.FindingQuery{
		Subject:  claim.NormalSubject(p.Subject),
		Prefix:   norm.NFC.String(strings.TrimLeftFunc(p.Prefix, unicode.IsSpace)),
		Verdict:  claim.NormalVerdict(p.Verdict),
		MinCount: p.MinCount, MinCited: p.MinCited,
		Limit: p.Limit, After: p.After,
	}
	switch {
	case q.Subject == "" && p.Subject != "":
		return q, invalid("subject", "is blank")
	case q.Verdict == "" && p.Verdict != "":
		return q, invalid("verdict", "is blank")
	}
	return q, nil
}

func (s *server) listFindings(c *call, params *findingsParams) (client.FindingPage, error) {
	query, err := params.query()
	if err != nil {
		return client.FindingPage{}, err
	}
	findings, next, err := s.Store.Findings(c, query)
	return client.FindingPage{Findings: mapped(findings, findingOf), Next: next, View: c.view()}, err
}

func (s *server) getFinding(c *call, params *idParams) (client.FindingDetail, error) {
	id, err := parseFindingID("id", params.ID)
	if err != nil {
		return client.FindingDetail{}, err
	}
	finding, witnesses, err := s.Store.Finding(id)
	return client.FindingDetail{Finding: findingOf(finding), Witnesses: mapped(witnesses, witnessOf), View: c.view()}, err
}
