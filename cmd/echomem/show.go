package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newShowCommand) }

func newShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show CLAIM|FINDING",
		Short: "Show a claim, or list the claims of a finding",
		Args:  arguments(1, 1),
	}
	var query client.ClaimQuery
	pageFlags(cmd, &query.Limit, &query.After)
	return withReadSession(cmd, func(s *session, args []string) error {
		id, sort, err := s.anyID(args[0])
		if err != nil {
			return err
		}
		if sort == pasted.Finding {
			query.Finding = id
			return showFinding(s, query)
		}
		shown, err := s.node.Claim(s.ctx, id)
		if err != nil {
			return err
		}
		return s.answerClaim(shown, true)
	})
}

func showFinding(s *session, query client.ClaimQuery) error {
	finding, err := s.node.FindingNumbers(s.ctx, query.Finding)
	if err != nil {
		return err
	}
	page, err := s.node.FirstClaims(s.ctx, query)
	if err != nil {
		return err
	}
	return s.answer(claimList{page, finding.View}, finding.View, func() {
		s.printStatement(finding.Finding)
		s.printGrounds(finding.Finding)
		s.print("")
		claimsTable(page.Claims, false).Print(s.out)
		s.noteMore(page.Next)
	})
}

// answerClaim prints a claim, in full or just as a receipt for publishing it.
func (s *session) answerClaim(c client.Claim, full bool) error {
	view := s.view()
	var standing *int
	if full {
		standing = s.standingBeneath(c)
	}
	return s.answer(struct {
		client.Claim
		Standing *int `json:"standing,omitempty"`
		client.View
	}{c, standing, view}, view, func() {
		var table terminal.Table
		table.Field("claim", c.ID)
		table.Field("status", fmt.Sprintf("%s: %s", c.Status, c.Status.Meaning()))
		if c.Status == client.Pending && c.Copies > 0 {
			table.Row("copies", c.Copies)
		}
		table.Field("missing", c.Missing...)
		table.Field("subject", c.Subject)
		table.Field("same as", c.SameAs)
		table.Field("verdict", c.Verdict)
		table.Field("finding", c.Finding)
		s.addCounts(&table, c)
		if standing != nil && *standing < *c.Count {
			table.Field("standing", fmt.Sprintf("%d of the %d beneath it: the rest have withdrawn their observations", *standing, *c.Count))
		}
		table.Field("stands", standsText(c))
		if full {
			addProvenance(&table, c)
		}
		table.Print(s.out)
		if full && c.Body != "" {
			s.print("body")
			terminal.Quote(s.out, "  ", c.Body)
		}
	})
}

// standingBeneath returns how many of the origins beneath a derivation, or a relay of one, still stand by an observation there.
// It is nil for other claims, which say themselves if they are withdrawn, and if the node cannot tell.
func (s *session) standingBeneath(c client.Claim) *int {
	if c.Count == nil || len(c.DerivedFrom) == 0 || c.Kind != client.Derive && c.Kind != client.Relay {
		return nil
	}
	roots, err := s.node.With(client.RetryFor(0)).Roots(s.ctx, c.ID)
	if err != nil {
		s.note("Whether the observations beneath it still stand is not known: %v", err)
		return nil
	}
	return &roots.Standing
}

// printGrounds says if a finding has copies, and if its derivations have lost what they rest on.
func (s *session) printGrounds(f client.Finding) {
	for _, text := range []string{f.Copying(), f.Grounds()} {
		if text != "" {
			s.print("%s", text)
		}
	}
}

// addCounts puts the finding's count beside the claim's, so that neither is taken for the other.
func (s *session) addCounts(table *terminal.Table, c client.Claim) {
	if c.Count == nil {
		if c.Status != client.Pending {
			table.Field("count", "not known until the node has caught up")
		}
		return
	}
	text := fmt.Sprintf("%d beneath this claim", *c.Count)
	finding, err := s.node.With(client.RetryFor(0)).FindingNumbers(s.ctx, c.Finding)
	if err == nil {
		text += fmt.Sprintf("; %d for its finding", finding.Count)
	}
	table.Field("count", text)
	table.Field("copied", finding.Copying())
	table.Field("resolved", finding.Resolution())
	table.Field("joined", finding.Joining())
}

func standsText(c client.Claim) string {
	switch {
	case c.Stands == nil:
		return ""
	case *c.Stands:
		return "yes"
	}
	return "no: " + c.Why
}

// withdrawnText says in a word or two what withdrew a claim, if anything did.
func withdrawnText(by client.Withdrawal) string {
	return map[client.Withdrawal]string{client.ByRetraction: "retracted", client.ByVoid: "voided", client.ByRoots: "roots withdrawn"}[by]
}

func addProvenance(table *terminal.Table, c client.Claim) {
	table.Field("kind", fmt.Sprintf("%s by %s at %s", c.Kind, c.Agent, timeText(c.At)))
	table.Field("accepted", mark(!c.AcceptedAt.IsZero(), "by this node at "+timeText(c.AcceptedAt)))
	table.Field("revoked", mark(c.Revoked, "its enrolment has been revoked"))
	table.Field(withdrawnText(c.WithdrawnBy), mark(c.Retracted, "its source counts in no finding: "+c.WithdrawnBy.Meaning()))
	table.Field("withheld", mark(c.Withheld, "the lab's authority has withheld its body and evidence"))
	table.Field("method", c.Method)
	table.Field("copy", mark(c.Copy, "of what somebody else saw"))
	table.Field("run", c.Run)
	table.Field("report", c.Report)
	table.Field("key", c.Key)
	table.Field("built at", mark(!c.BuiltAt.IsZero(), timeText(c.BuiltAt)))
	table.Field("after resolve", mark(!c.AfterResolve.IsZero(), timeText(c.AfterResolve)))
	table.Field("parents", c.Parents...)
	table.Field("about", c.About...)
	if c.Kind == client.Relay && c.Source != "" {
		table.Field("source", c.Source, fmt.Sprintf("by %s at %s, %s back", c.AssertedBy, timeText(c.ObservedAt), terminal.Plural(c.Hops, "hop")))
		table.Field("derived from", c.DerivedFrom...)
	}
	table.Field("dropped", strings.Join(c.Drop, ", "))
	table.Field("confidence", confidenceText(c.Confidence))
	table.Field("evidence", evidenceText(c.Evidence...)...)
}
