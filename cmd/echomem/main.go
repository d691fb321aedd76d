// Command echomem runs the nodes of a lab and talks to them.
//
// Each command lives in a file of its own, which adds it to commands.
package main

import (
	"cmp"
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commands holds a constructor for each top-level command.
var commands []func() *cobra.Command

func main() {
	os.Exit(run())
}

// run executes the command line and returns the exit code. The first SIGINT or
// SIGTERM cancels the command's context; a second ends the process at once.
func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root, out := newRootCommand(), &checkedOutput{out: os.Stdout}
	root.SetOut(out)
	if err := cmp.Or(root.ExecuteContext(ctx), out.failure()); err != nil {
		return reportError(root.ErrOrStderr(), err)
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "echomem",
		Short: "A shared memory for agents that tells fresh corroboration from echoes",
		Long: "A shared memory for agents that tells fresh corroboration from echoes.\n\n" +
			"Commands that talk to a node read its address from ECHOMEM_API and an agent's\n" +
			"token from ECHOMEM_TOKEN. Start with `echomem demo`.",
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(flagError)
	for _, newCommand := range commands {
		root.AddCommand(newCommand())
	}
	groupCommands(root)
	mendFishScript(root)
	return root
}
