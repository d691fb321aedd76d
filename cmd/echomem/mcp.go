package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/mcp"
)

func init() { commands = append(commands, newMCPCommand) }

func newMCPCommand() *cobra.Command {
	var files string
	cmd := &cobra.Command{
		Use:   "mcp",
		Short: "Serve the Model Context Protocol on standard input and output",
		Long: "Serve the Model Context Protocol on standard input and output, as the agent that\n" +
			"ECHOMEM_TOKEN names. Its tools read, fetch, import and publish.\n" +
			"Run one server for each agent: its token is the origin that counts.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			node, err := client.FromEnv()
			if err != nil {
				return err
			}
			// One agent's calls are short and mostly wait. Waking other processors for them, and
			// collecting a tiny heap every few calls, would take two thirds of the server's CPU.
			runtime.GOMAXPROCS(1)
			debug.SetGCPercent(400)
			err = mcp.New(node, version(), files).Run(cmd.Context(), mcp.Lines{In: cmd.InOrStdin(), Out: cmd.OutOrStdout()})
			if cmd.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&files, "files", "", "the `DIR` beneath which tools may read logs and attachments, and write what they fetch; without it they touch no file")
	cmd.Flags().Bool("json", true, "accepted as by every command that talks to a node; the protocol is always JSON")
	return cmd
}
