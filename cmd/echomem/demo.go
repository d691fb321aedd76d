package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/tools/demo"
)

func init() { commands = append(commands, newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a small cluster, show what counts and what does not, and check it",
		Long: "Start a small cluster, show an echo, a second observer, a report that forty agents\nimport and a retraction, and check every count.\n\n" +
			"The nodes are real processes on free loopback ports, and every number shown is read\n" +
			"from them. They are stopped and deleted at the end. The exit status is 0 if all was right.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return demo.Run(cmd.Context(), cmd.OutOrStdout()) },
	}
}
