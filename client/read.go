package client

import (
	"context"
	"net/url"
	"strings"
	"time"
)

// FindingQuery selects findings. Zero fields select everything.
type FindingQuery struct {
	Subject, Prefix, Verdict string
	// Search selects the subjects that hold each of its words, anywhere and in any letter case.
	Search                       string
	MinCount, MinCited, MinNodes int
	MinMethods                   int
	// Since selects the findings whose latest standing claim is no older.
	Since time.Time
	// ByCount puts the highest count first.
	ByCount bool
	// Open makes MinCount and ByCount go by OpenCount, and leaves out what is resolved and has not been seen since.
	Open bool
	// Joined goes by the numbers of each finding's group, and gives only the oldest of a group's findings that match.
	Joined bool
	// Links gives links too.
	Links bool
	// Limit is the size of a page, and After the Next of the page before.
	Limit int
	After string
}

// ClaimQuery selects claims. Zero fields select every accepted claim.
type ClaimQuery struct {
	Finding, Agent string
	// On selects the claims that have this parent, and About the observations and derivations that concern this claim or finding.
	On, About string
	// Since is inclusive and Until exclusive. Both go by the clock in the id.
	Since, Until time.Time
	// Pending lists the claims that wait for ancestors instead of the accepted ones.
	Pending bool
	// Limit is the size of a page, and After the Next of the page before.
	Limit int
	After string
}

// isClaimID tells a claim's id from a finding's.
func isClaimID(id string) bool { return strings.Contains(id, "-") }

func claimPath(id string) string   { return "/v1/claims/" + url.PathEscape(id) }
func findingPath(id string) string { return "/v1/findings/" + url.PathEscape(id) }

// Claim returns a claim, whose Status is Accepted or Pending. An unknown id is a Problem with status 404.
func (c *Client) Claim(ctx context.Context, id string) (Claim, error) {
	return read[Claim](ctx, c, claimPath(id), params{})
}

// Block returns a claim as it was signed.
func (c *Client) Block(ctx context.Context, id string) (Block, error) {
	return read[Block](ctx, c, claimPath(id)+"/block", params{})
}

// Roots describes the observations at or beneath a claim.
func (c *Client) Roots(ctx context.Context, id string) (Roots, error) {
	return read[Roots](ctx, c, claimPath(id)+"/roots", params{})
}

// Compare says what claim b adds to claim a.
func (c *Client) Compare(ctx context.Context, a, b string) (Comparison, error) {
	return read[Comparison](ctx, c, "/v1/compare", params{}.text("a", a).text("b", b))
}

// Finding returns a finding with its witnesses.
func (c *Client) Finding(ctx context.Context, id string) (FindingDetail, error) {
	return read[FindingDetail](ctx, c, findingPath(id), params{})
}

// FindingNumbers is Finding without the witnesses, which costs the node little however high the count.
func (c *Client) FindingNumbers(ctx context.Context, id string) (FindingDetail, error) {
	return read[FindingDetail](ctx, c, findingPath(id), params{}.text("witnesses", "false"))
}

// Findings returns one page of findings, newest first or, with a prefix alone, by subject.
// A page may be short or empty and still have a Next.
func (c *Client) Findings(ctx context.Context, q FindingQuery) (FindingPage, error) {
	query := params{}.text("subject", q.Subject).text("prefix", q.Prefix).text("verdict", q.Verdict).
		number("min_count", q.MinCount).number("min_cited", q.MinCited).number("min_methods", q.MinMethods).
		text("q", q.Search).number("min_nodes", q.MinNodes).time("since", q.Since).flag("open", q.Open).flag("joined", q.Joined).flag("links", q.Links).
		number("limit", q.Limit).text("after", q.After)
	if q.ByCount {
		query.text("sort", "count")
	}
	return read[FindingPage](ctx, c, "/v1/findings", query)
}

// Evidence returns one page of the evidence that a finding's observations and derivations gave, withdrawn ones too.
// Unless like is empty, it has only the pieces whose hash or URI ends as like does, in its last 64 bytes.
// A page may be short or empty and still have a Next.
func (c *Client) Evidence(ctx context.Context, finding, like, after string) (EvidencePage, error) {
	return read[EvidencePage](ctx, c, findingPath(finding)+"/evidence", params{}.text("like", like).text("after", after))
}

// Claims returns one page of claims, in id order or, with Finding, Agent, On or About, in the order in which the node accepted them.
// A page may be short or empty and still have a Next.
func (c *Client) Claims(ctx context.Context, q ClaimQuery) (ClaimPage, error) {
	query := params{}.text("finding", q.Finding).text("agent", q.Agent).text("on", q.On).text("about", q.About).
		time("since", q.Since).time("until", q.Until).
		number("limit", q.Limit).text("after", q.After)
	if q.Pending {
		query.text("status", string(Pending))
	}
	return read[ClaimPage](ctx, c, "/v1/claims", query)
}

// IDs returns one page of accepted ids, in order. after is any id, held or not, or empty for the start.
func (c *Client) IDs(ctx context.Context, after string, limit int) (IDPage, error) {
	return read[IDPage](ctx, c, "/v1/ids", params{}.text("after", after).number("limit", limit))
}
