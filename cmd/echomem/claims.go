package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newClaimsCommand) }

func newClaimsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "claims",
		Short:   "List an agent's claims, or those of a span of time",
		Long:    "List claims, oldest first. One agent's come in the order in which the node accepted them.",
		Example: "  echomem claims --agent fuzz-2 --since 2h",
		Args:    arguments(0, 0),
	}
	var query client.ClaimQuery
	cmd.Flags().StringVar(&query.Agent, "agent", "", "only this agent's")
	timeFlag(cmd, "since", &query.Since, "only from this moment on")
	timeFlag(cmd, "until", &query.Until, "only before this moment")
	pageFlags(cmd, &query.Limit, &query.After)
	return withReadSession(cmd, func(s *session, _ []string) error {
		page, err := s.node.FirstClaims(s.ctx, query)
		if err != nil {
			return err
		}
		return s.answer(claimList{page, page.Covered}, page.Covered, func() {
			if len(page.Claims) == 0 {
				s.print("No claim matches.")
				return
			}
			claimsTable(page.Claims, true).Print(s.out)
			s.noteMore(page.Next)
		})
	})
}

type claimList struct {
	client.ClaimPage
	client.View
}

// claimsTable lists claims, with what they say if that differs among them.
func claimsTable(claims []client.Claim, statements bool) *terminal.Table {
	columns := []any{"AT", "KIND", "AGENT", "CLAIM"}
	if statements {
		columns = append(columns, "VERDICT", "SUBJECT")
	}
	table := new(terminal.Table)
	table.Row(columns...)
	for _, c := range claims {
		agent := c.Agent + marks(mark(c.Revoked, "revoked"), mark(c.Retracted, mark(c.Kind == client.Relay, "source ")+withdrawnText(c.WithdrawnBy)))
		verdict := verdictCell(client.Finding{Verdict: c.Verdict, Body: c.Body, Withheld: c.Withheld})
		table.Row([]any{timeText(c.At), c.Kind, agent, c.ID, verdict, c.Subject}[:len(columns)]...)
	}
	return table
}
