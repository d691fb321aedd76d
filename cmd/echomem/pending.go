package main

import (
	"errors"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newPendingCommand) }

func newPendingCommand() *cobra.Command {
	return commandGroup("pending", "List or purge the claims that wait on this node for missing parents",
		newPendingListCommand(), newPendingMissingCommand(), newPendingPurgeCommand())
}

func newPendingListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List pending claims, and what each waits for",
		Args:  arguments(0, 0),
	}
	query := client.ClaimQuery{Pending: true}
	cmd.Flags().StringVar(&query.Agent, "agent", "", "only this agent's")
	pageFlags(cmd, &query.Limit, &query.After)
	return withReadSession(cmd, func(s *session, _ []string) error {
		page, err := s.node.FirstClaims(s.ctx, query)
		if err != nil {
			return err
		}
		return s.answer(claimList{page, page.Covered}, page.Covered, func() {
			if len(page.Claims) == 0 {
				s.print("No claim is pending.")
			}
			for _, c := range page.Claims {
				s.print("%s\n  %s by %s at %s, waits for", c.ID, c.Kind, c.Agent, timeText(c.At))
				for _, id := range c.Missing {
					s.print("    %s", id)
				}
			}
			s.noteMore(page.Next)
		})
	})
}

func newPendingPurgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge --dir NODE_DIR (--agent NAME | --all)",
		Short: "Delete pending claims from this node",
		Long: "Delete pending claims from this node. A peer that holds a second copy keeps it, until\n" +
			"that is purged too. During a split, a claim's parents may only be on the other side:\n" +
			"wait for the heal.",
		Args: arguments(0, 0),
	}
	dir := cmd.Flags().String("dir", "", "the node's folder, whose operator.token proves that you are its operator")
	agent := cmd.Flags().String("agent", "", "purge this agent's")
	all := cmd.Flags().Bool("all", false, "purge every agent's")
	return withSession(cmd, func(s *session, _ []string) error {
		if (*agent != "") == *all {
			return errors.New("say whose pending claims to delete, with either --agent NAME or --all")
		}
		if *dir == "" {
			return errors.New("only the node's operator may purge: give its folder with --dir")
		}
		operatorToken, err := node.ReadOperatorToken(*dir)
		if err != nil {
			return err
		}
		purged, err := s.node.PurgePending(s.ctx, operatorToken, *agent)
		if err != nil {
			return err
		}
		return s.answer(client.Purged{Purged: purged}, s.view(), func() { s.print("Purged %s.", terminal.Plural(purged, "pending claim")) })
	})
}
