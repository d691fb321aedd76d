package main

import (
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newAgentsCommand) }

func newAgentsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agents",
		Short: "List each agent's claims and bytes, busiest first",
		Long: "List the claims and bytes that each of the lab's agents has published, lately and in\n" +
			"all, busiest first. `echomem claims --agent NAME` lists one agent's claims.",
		Args: arguments(0, 0),
	}
	limit := cmd.Flags().Uint("limit", 50, "list at most this many; 0 lists all")
	return withReadSession(cmd, func(s *session, _ []string) error {
		usage, err := s.node.Agents(s.ctx, int(*limit))
		if err != nil {
			return err
		}
		return s.answer(usage, s.view(), func() {
			var table terminal.Table
			table.Row("AGENT", "NODE", "RECENT CLAIMS", "RECENT BYTES", "CLAIMS", "BYTES")
			for _, a := range usage.Agents {
				name := a.Name + marks(mark(a.Revoked, "revoked"), mark(a.ReadOnly, "read-only"), mark(a.Curator, "curator"))
				table.Row(name, a.Node, a.RecentClaims, terminal.Bytes(a.RecentBytes), a.Claims, terminal.Bytes(a.Bytes))
			}
			table.Print(s.out)
			s.note("Recent means in about the last %s.", lengthText(time.Duration(usage.RecentSeconds)*time.Second))
			if usage.More {
				s.note("There are more: raise --limit.")
			}
		})
	})
}
