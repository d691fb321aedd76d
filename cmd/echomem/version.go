package main

import (
	"runtime/debug"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newVersionCommand) }

// release is the version that the linker stamps on a release build.
var release string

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

// version names this build: its release, or else what the Go tool recorded.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
