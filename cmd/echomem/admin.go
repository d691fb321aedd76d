package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
)

// adminFlags are shared by the commands that change a lab's membership.
type adminFlags struct {
	authority string
	json      bool
}

func (f *adminFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.authority, "authority", "", "the lab's authority.key; it is used here and sent nowhere")
	cmd.Flags().BoolVar(&f.json, "json", false, "print JSON")
	cobra.CheckErr(cmd.MarkFlagRequired("authority"))
}

// run makes one change through the node that the environment names, and reports it.
func (f *adminFlags) run(cmd *cobra.Command, change func(*cluster.Admin) (cluster.Change, error), describe func(cluster.Change)) error {
	node, err := client.FromEnv()
	if err != nil {
		return err
	}
	admin, err := cluster.NewAdmin(f.authority, node)
	if err != nil {
		return err
	}
	done, err := change(admin)
	if err != nil {
		return err
	}
	if f.json {
		return terminal.JSON(cmd.OutOrStdout(), done)
	}
	describe(done)
	if done.Status != client.Stored {
		terminal.Printf(cmd.ErrOrStderr(), "No peer has confirmed this yet. It is safe on the disk of %s, and spreads when that node reaches one.", node.API())
	}
	return nil
}

// endingCommand makes cmd sign one record about the name that it is given. done
// is its message, with a %s for the name.
func endingCommand(cmd *cobra.Command, end func(*cluster.Admin, context.Context, string) (cluster.Change, error), done string) *cobra.Command {
	var flags adminFlags
	flags.addTo(cmd)
	cmd.Args = arguments(1, 1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.run(cmd,
			func(admin *cluster.Admin) (cluster.Change, error) { return end(admin, cmd.Context(), args[0]) },
			func(cluster.Change) { terminal.Printf(cmd.OutOrStdout(), done, args[0]) })
	}
	return cmd
}

const membersHelp = "a file with one line for each node: NAME HOST[:PORT] AGENT..."

func readMembers(path string) ([]cluster.Member, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	members, err := cluster.ParseMembers(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return members, nil
}
