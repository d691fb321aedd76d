package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
)

const searchDescription = `Look up what the lab already knows about a subject. Use it before you investigate or publish.
Gives each finding with its count (the different agents that observed it first-hand), the subject's other verdicts, and claim ids that you can relay or derive from. Matches a whole subject or its beginning; it is not a full-text search. What you learn here is hearsay: pass it on with relay, never with observe.`

const (
	defaultFindings = 10
	maxFindings     = 50
	parallelCalls   = 8
)

type searchInput struct {
	Subject  string `json:"subject,omitempty" jsonschema:"The exact subject, such as CVE-2031-0042 or libfoo/parse.c:88. Case matters."`
	Prefix   string `json:"prefix,omitempty" jsonschema:"The beginning of a subject, if you do not know all of it."`
	Verdict  string `json:"verdict,omitempty" jsonschema:"Only findings with this verdict."`
	MinCount int    `json:"min_count,omitempty" jsonschema:"Only findings that at least this many agents observed."`
	Limit    int    `json:"limit,omitempty" jsonschema:"How many findings to return: 10 by default, 50 at most."`
	After    string `json:"after,omitempty" jsonschema:"The next value of the page before."`
}

type searchAnswer struct {
	Findings []found `json:"findings"`
	Next     string  `json:"next,omitempty"`
	Lab      lab     `json:"lab"`
}

type found struct {
	standing
	Claims []shownClaim `json:"claims" jsonschema:"A few claims that make this statement."`
}

func (s *server) search(ctx context.Context, in searchInput) (searchAnswer, error) {
	page, err := s.node.FirstFindings(ctx, client.FindingQuery{Subject: in.Subject, Prefix: in.Prefix, Verdict: in.Verdict,
		MinCount: in.MinCount, Limit: min(cmp.Or(in.Limit, defaultFindings), maxFindings), After: in.After})
	if err != nil {
		return searchAnswer{}, err
	}
	explanations := make([]client.Explanation, len(page.Findings))
	unobserved := make([][]client.Claim, len(page.Findings))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelCalls)
	for i, finding := range page.Findings {
		calls.Go(func() (err error) {
			if explanations[i], err = s.node.ExplainBriefly(ctx, finding.ID, briefLimit); err == nil {
				unobserved[i], err = s.claimsIfUnobserved(ctx, explanations[i])
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return searchAnswer{}, err
	}
	// Nothing counts as shown until the whole answer is certain.
	out := searchAnswer{Findings: []found{}, Next: page.Next, Lab: labOf(page.View)}
	for i, e := range explanations {
		claims := s.showWitnesses(e, brief)
		for _, c := range unobserved[i] {
			claims = append(claims, s.show(c, e.Finding.ID, brief))
		}
		out.Findings = append(out.Findings, found{standingOf(e, brief), claims})
	}
	slices.SortStableFunc(out.Findings, func(a, b found) int { return b.Count - a.Count })
	return out, nil
}

// claimsIfUnobserved gives the client something to cite for a finding that has no witness.
func (s *server) claimsIfUnobserved(ctx context.Context, e client.Explanation) ([]client.Claim, error) {
	if len(e.Witnesses) > 0 || e.Claim != nil {
		return nil, nil
	}
	page, err := s.node.Claims(ctx, client.ClaimQuery{Finding: e.Finding.ID, Limit: brief.claims})
	return page.Claims, err
}

func (a searchAnswer) headline() string {
	if len(a.Findings) == 0 {
		return "No finding matches. A subject must match whole, and case matters; try a short prefix." + a.Lab.warning()
	}
	var lines []string
	for i, f := range a.Findings {
		lines = append(lines, fmt.Sprintf("%s [findings[%d]]", f.headline(), i))
	}
	if a.Next != "" {
		lines = append(lines, "More findings may match: pass next as after.")
	}
	return strings.Join(lines, "\n") + a.Lab.warning()
}
