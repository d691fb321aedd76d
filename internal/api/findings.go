package api

import (
	"cmp"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

type findingsParams struct {
	Search     string `query:"q" maxLength:"1024" doc:"Words that must each be in the subject or the verdict, anywhere and in any letter case. Brackets, commas, semicolons and double quotes part words. Other quotes around a word, and a colon or stop after it, are ignored. Four or more digits also match the start of a finding's id."`
	Subject    string `query:"subject" doc:"It is normalised as published text is, and finds older spellings too. A link is found by either of its subjects."`
	Prefix     string `query:"prefix" doc:"The start of the subject."`
	Verdict    string `query:"verdict"`
	MinCount   int    `query:"min_count" minimum:"0"`
	MinCited   int    `query:"min_cited" minimum:"0"`
	MinNodes   int    `query:"min_nodes" minimum:"0"`
	MinMethods int    `query:"min_methods" minimum:"0"`
	Since      string `query:"since" doc:"RFC 3339. The lowest last_at."`
	Open       bool   `query:"open" doc:"min_count and sort go by open_count, and what is resolved and not seen since is left out."`
	Joined     bool   `query:"joined" doc:"Go by the numbers of each finding's group, and give only the oldest of a group's findings that match."`
	Links      bool   `query:"links" doc:"Give links too."`
	Sort       string `query:"sort" enum:"count" doc:"Highest count first."`
	Limit      int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	After      string `query:"after" doc:"The next of the page before."`
}

type findingParams struct {
	ID        string `path:"id"`
	Witnesses bool   `query:"witnesses" default:"true" doc:"false gives the numbers alone, which costs little however high the count."`
	Joined    bool   `query:"joined" doc:"Give the members of its group, and the version that a joined watch would."`
}

type evidenceParams struct {
	ID    string `path:"id"`
	Like  string `query:"like" doc:"A hash or a URI. Only the evidence whose hash or URI has the same last 64 bytes, in any letter case. A withheld claim is listed, with no text, only if it gave that very URI or hash."`
	Limit int    `query:"limit" minimum:"1" maximum:"1000" default:"1000"`
	After string `query:"after" doc:"The next of the page before."`
}

func (s *server) routeFindings() {
	read(s, "list-findings", "/v1/findings", "List or search findings", s.listFindingsInTurn)
	read(s, "get-finding", "/v1/findings/{id}", "Read a finding, with a witness for each origin in its count", lookupOnDisk(s, s.getFinding))
	read(s, "attest-finding", "/v1/findings/{id}/attestation", "Sign a finding's count with the hash of its proof", lookupOnDisk(s, s.attest))
	read(s, "get-standing", "/v1/findings/{id}/standing", "Say how a finding stands at a threshold", s.getStandingDurably)
	read(s, "get-group", "/v1/group", "List the subjects that are joined with one", inTurn(s, s.getGroup))
	read(s, "list-evidence", "/v1/findings/{id}/evidence", "List the evidence that a finding's claims gave", inTurn(s, s.listEvidence))
}

// refuseBlank refuses a filter of which respelling leaves nothing, since it would then select everything.
func refuseBlank(field, text string) error {
	if text != "" && claim.NormalSubject(text) == "" {
		return invalid(field, "is blank")
	}
	return nil
}

func (p *findingsParams) query() (query.FindingQuery, error) {
	since, err := parseLowerBound("since", p.Since)
	return query.FindingQuery{
		Search: strings.TrimSpace(p.Search), Subject: p.Subject, Prefix: p.Prefix, Verdict: p.Verdict,
		MinCount: p.MinCount, MinCited: p.MinCited, MinNodes: p.MinNodes, MinMethods: p.MinMethods, Since: since, ByCount: p.Sort == "count",
		Open: p.Open, Joined: p.Joined, Links: p.Links, Limit: p.Limit, After: p.After,
	}, cmp.Or(err, refuseBlank("q", p.Search), refuseBlank("subject", p.Subject), refuseBlank("verdict", p.Verdict), refuseBlank("prefix", p.Prefix))
}

func (s *server) listEvidence(c *call, params *evidenceParams) (client.EvidencePage, error) {
	id, err := parseFindingID("id", params.ID)
	if err != nil {
		return client.EvidencePage{}, err
	}
	given, next, err := s.Queries.Evidence(c, id, query.EvidenceQuery{Like: params.Like, Limit: params.Limit, After: params.After})
	return client.EvidencePage{Next: next, Evidence: mapped(given, func(e query.GivenEvidence) client.GivenEvidence {
		return client.GivenEvidence{Evidence: evidenceOf(e.Evidence).WithoutBytes(), Claim: e.Claim.String(), Origin: e.Origin, Withheld: e.Withheld, Copy: e.Copy}
	})}, err
}

// listFindingsInTurn spares the wait for a turn to a short page of one subject, which costs about as much as a claim.
func (s *server) listFindingsInTurn(c *call, params *findingsParams) (client.FindingPage, error) {
	const shortPage = 100
	if *params == (findingsParams{Subject: params.Subject, Limit: params.Limit}) && params.Subject != "" && params.Limit <= shortPage {
		return lookupOnDisk(s, s.listFindings)(c, params)
	}
	return inTurn(s, s.listFindings)(c, params)
}

func (s *server) listFindings(c *call, params *findingsParams) (client.FindingPage, error) {
	q, err := params.query()
	if err != nil {
		return client.FindingPage{}, err
	}
	findings, next, err := s.Queries.Findings(c, q)
	return client.FindingPage{Findings: mapped(findings, findingOf), Next: next, View: c.view()}, err
}

func (s *server) getFinding(c *call, params *findingParams) (client.FindingDetail, error) {
	id, err := parseFindingID("id", params.ID)
	if err != nil {
		return client.FindingDetail{}, err
	}
	finding, witnesses, version, err := s.Queries.ReadFinding(c, id, params.Witnesses, params.Joined)
	detail := client.FindingDetail{Finding: findingWith(finding, params.Joined), Version: s.versionOf(version), View: c.view()}
	if params.Witnesses {
		detail.Witnesses = mapped(witnesses, witnessOf)
	}
	return detail, err
}
