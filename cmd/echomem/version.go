package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/release"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  arguments(0, 0),
		Run: func(cmd *cobra.Command, _ []string) {
			terminal.Printf(cmd.OutOrStdout(), "echomem version %s", version())
		},
	}
}

func version() string { return release.Version() }
