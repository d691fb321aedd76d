package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newClaimsCommand) }

func newClaimsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "claims",
		Short: "List claims by agent or time, or those on or about a claim",
		Long: "List claims, oldest first. With --agent, --on or --about they come in the order in which the node accepted them.\n\n" +
			"--follow takes no filter, and outlasts restarts of the node and, with --state, its own.\n" +
			"A claim may come twice, so load by id. A later retraction is a line of its own. The state\n" +
			"belongs to one node. On another, or if claims expired before they were printed, the\n" +
			"command stops: start again with a new state file.",
		Example: "  echomem claims --agent fuzz-2 --since 2h\n  echomem claims --on CLAIM\n  echomem claims --follow --state warehouse.state >> claims.jsonl",
		Args:    arguments(0, 0),
	}
	var query client.ClaimQuery
	cmd.Flags().StringVar(&query.Agent, "agent", "", "only this agent's")
	cmd.Flags().StringVar(&query.On, "on", "", "only those that rest directly on the claim with this `id`")
	cmd.Flags().StringVar(&query.About, "about", "", "only those that concern the finding or claim with this `id`")
	timeFlag(cmd, "since", &query.Since, "only from this moment on")
	timeFlag(cmd, "until", &query.Until, "only before this moment")
	pageFlags(cmd, &query.Limit, &query.After)
	following := cmd.Flags().Bool("follow", false, "print every claim as JSON Lines, and then each new one")
	state := cmd.Flags().String("state", "", "with --follow, remember in this `file` what has been printed")
	for _, filter := range []string{"agent", "on", "about", "since", "until", "limit", "after"} {
		cmd.MarkFlagsMutuallyExclusive("follow", filter)
	}
	return withReadSession(cmd, func(s *session, _ []string) error {
		if err := cmp.Or(s.completeID("--on", &query.On, pasted.ClaimIDs), s.completeID("--about", &query.About, pasted.IDs)); err != nil {
			return err
		}
		switch {
		case *following:
			return s.followClaims(*state)
		case *state != "":
			return errors.New("--state needs --follow")
		case s.json:
			return s.streamClaimList(query)
		}
		page, err := s.node.FirstClaims(s.ctx, query)
		if err != nil {
			return err
		}
		defer s.warnIfPartial(page.Covered)
		if len(page.Claims) == 0 {
			s.print("No claim matches.")
			return nil
		}
		claimsTable(page.Claims, true).Print(s.out)
		s.noteMore(page.Next)
		return nil
	})
}

// completeID makes a flag's value, if it has one, a whole id of a sort that read takes.
func (s *session) completeID(flag string, id *string, read func(...string) ([]string, error)) error {
	if *id == "" {
		return nil
	}
	whole, wholeErr := s.wholeID(*id)
	ids, err := read(whole)
	if err = cmp.Or(wholeErr, err); err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	*id = ids[0]
	return nil
}

// streamClaimList prints the JSON of one claimList, and holds only a page of it at a time.
func (s *session) streamClaimList(query client.ClaimQuery) error {
	var end struct {
		Next string `json:"next,omitempty"`
		client.View
	}
	out, separator := bytes.NewBufferString(`{"claims":[`), ""
	for left, more := query.Limit, true; more; more = left > 0 && end.Next != "" {
		query.Limit = min(left, client.MaxLimit)
		page, err := s.node.Claims(s.ctx, query)
		if err != nil {
			return err
		}
		for _, c := range page.Claims {
			out.WriteString(separator)
			if err := terminal.JSON(out, c); err != nil {
				return err
			}
			out.Truncate(out.Len() - len("\n"))
			separator = ","
		}
		if _, err := out.WriteTo(s.out); err != nil {
			return err
		}
		left -= len(page.Claims)
		query.After, end.Next, end.View = page.Next, page.Next, end.Least(s.view())
	}
	defer s.warnIfPartial(end.View)
	if err := terminal.JSON(out, end); err != nil {
		return err
	}
	_, err := fmt.Fprintf(s.out, "],%s", out.Bytes()[len("{"):])
	return err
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
		verdict := verdictCell(client.Finding{SameAs: c.SameAs, Verdict: c.Verdict, Body: c.Body, Withheld: c.Withheld})
		table.Row([]any{timeText(c.At), c.Kind, agent, c.ID, verdict, c.Subject}[:len(columns)]...)
	}
	return table
}
