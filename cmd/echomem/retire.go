package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
)

func init() { commands = append(commands, newRetireCommand) }

func newRetireCommand() *cobra.Command {
	return endingCommand(&cobra.Command{
		Use:   "retire NODE",
		Short: "Take a node off the roster; its agents' observations still count",
		Long: "Take a node off the roster. Its agents' observations still count.\n\n" +
			"Peers stop dialling it, and it no longer counts towards the majority that a cold\n" +
			"start waits for. While it runs, it can still hand over claims that it alone holds.",
	}, (*cluster.Admin).Retire, "Retired node %s.")
}
