package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
)

func init() { commands = append(commands, newRevokeCommand) }

func newRevokeCommand() *cobra.Command {
	agent := endingCommand(&cobra.Command{
		Use:   "agent NAME",
		Short: "Take an agent's observations out of every count, and end its token",
		Long: "Take an agent's observations out of every count, and end its token.\n\n" +
			"This covers all of the name's enrolments so far, and cannot be undone. The claims\n" +
			"stay, uncounted. To change a key and keep the observations, use\n" +
			"`echomem enrol agent --replace`.",
	}, (*cluster.Admin).RevokeAgent, "Revoked agent %s. Its observations no longer count.")
	node := endingCommand(&cobra.Command{
		Use:   "node NAME",
		Short: "Shut a node out, and revoke the agents that it has held",
		Long: "Shut a node out, and revoke the agents that it has held.\n\n" +
			"Every observation signed on that node leaves every count. This cannot be undone.\n" +
			"For a machine that was sound and is merely gone, use `echomem retire`.",
	}, (*cluster.Admin).RevokeNode, "Revoked node %s. The observations signed there no longer count.")
	return commandGroup("revoke", "Stop trusting an agent or a node", agent, node)
}
