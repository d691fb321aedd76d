package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newRevokeCommand) }

func newRevokeCommand() *cobra.Command {
	return commandGroup("revoke", "Stop trusting an agent or a node", newRevokeAgentCommand(), newRevokeNodeCommand())
}

func newRevokeAgentCommand() *cobra.Command {
	revoke := adminCommand{
		change: func(s *session, admin *cluster.Admin, args []string) (cluster.Change, func(), error) {
			done, err := admin.RevokeAgent(s.ctx, args[0])
			return done, s.saying("Revoked agent %s. Its observations no longer count.", args[0]), err
		},
		preview: func(s *session, args []string) error {
			return s.answerFalls(s.dryRunner().PreviewRevokeAgent(s.ctx, args[0]))
		},
	}
	return revoke.addTo(&cobra.Command{
		Use:   "agent NAME",
		Short: "Take an agent's observations out of every count, and end its token",
		Long: "Take an agent's observations out of every count, and end its token.\n\n" +
			"This covers all of the name's enrolments so far, and cannot be undone. The claims\n" +
			"stay, uncounted. To withdraw only one bad spell, use `echomem void`. To change a\n" +
			"key and keep the observations, use `echomem enrol agent --replace`.",
		Args: arguments(1, 1),
	})
}

func newRevokeNodeCommand() *cobra.Command {
	revoke := adminCommand{
		change: func(s *session, admin *cluster.Admin, args []string) (cluster.Change, func(), error) {
			done, err := admin.RevokeNode(s.ctx, args[0])
			return done, s.saying("Revoked node %s. The observations signed there no longer count.", args[0]), err
		},
		preview: func(s *session, args []string) error {
			return s.answerFalls(s.dryRunner().PreviewRevokeNode(s.ctx, args[0]))
		},
	}
	return revoke.addTo(&cobra.Command{
		Use:   "node NAME",
		Short: "Shut a node out, and revoke the agents that it has held",
		Long: "Shut a node out, and revoke the agents that it has held.\n\n" +
			"Every observation signed on that node leaves every count. This cannot be undone.\n" +
			"For a machine that was sound and is merely gone, use `echomem retire`.",
		Args: arguments(1, 1),
	})
}

// answerFalls prints the dry run of a revocation or a void.
func (s *session) answerFalls(falls client.Falls, err error) error {
	if err != nil {
		return err
	}
	return s.answer(falls, falls.View, func() {
		if len(falls.Findings) > 0 {
			var table terminal.Table
			table.Row("COUNT", "AFTER", "VERDICT", "SUBJECT")
			for _, f := range falls.Findings {
				table.Row(f.Count, f.CountAfter, verdictCell(f.Finding), f.Subject)
			}
			table.Print(s.out)
		}
		if left := falls.Total - len(falls.Findings); left > 0 {
			s.print("... and %d more", left)
		}
		if falls.Raised > 0 {
			s.print("This would raise the count or open count of %s, as withdrawing a retraction or a resolve does.", terminal.Plural(falls.Raised, "finding"))
		}
		s.print("This would withdraw %s, and lower the count of %s. Nothing was changed.",
			terminal.Plural(falls.Claims, "claim"), terminal.Plural(falls.Total, "finding"))
	})
}
