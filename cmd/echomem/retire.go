package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
)

func init() { commands = append(commands, newRetireCommand) }

func newRetireCommand() *cobra.Command {
	retire := adminCommand{change: func(s *session, admin *cluster.Admin, args []string) (cluster.Change, func(), error) {
		done, err := admin.Retire(s.ctx, args[0])
		return done, s.saying("Retired node %s. If it still has its disk, run `echomem drain` on it before you stop it.", args[0]), err
	}}
	return retire.addTo(&cobra.Command{
		Use:   "retire NODE",
		Short: "Take a node off the roster; its agents' observations still count",
		Long: "Take a node off the roster. Its agents' observations still count.\n\n" +
			"Peers stop dialling it, and it no longer counts in the size of the lab. Run\n" +
			"`echomem drain` on it first: it may hold claims that no other node has.",
		Args: arguments(1, 1),
	})
}
