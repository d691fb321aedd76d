package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newRetractCommand) }

func newRetractCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retract CLAIM",
		Short: "Withdraw your own observation or conclusion",
		Long: "Withdraw your own observation or conclusion, and all your other claims so far in\n" +
			"its finding. They stay readable, and no longer count. Observe again to count again.\n" +
			"Given a resolve of your own, it withdraws that alone.",
		Example: "  echomem retract $id --body 'the harness was at fault'",
		Args:    arguments(1, 1),
	}
	flags := newPublishFlags(cmd, client.Retract)
	return withSession(cmd, func(s *session, args []string) error {
		flags.request.Parents = args
		return flags.publish(s)
	})
}
