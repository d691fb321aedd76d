package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newRelayCommand) }

func newRelayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "relay CLAIM",
		Short:   "Pass a claim on, unchanged",
		Long:    "Pass a claim on, unchanged. A relay never raises a count.",
		Example: "  echomem relay $id --confidence 0.4 --drop evidence:0",
		Args:    arguments(1, 1),
	}
	flags := newPublishFlags(cmd, client.Relay)
	cmd.Flags().StringSliceVar(&flags.request.Drop, "drop", nil, "parts that you do not trust: confidence, body, evidence or evidence:N")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("drop",
		cobra.FixedCompletions([]string{"confidence", "body", "evidence"}, cobra.ShellCompDirectiveNoFileComp)))
	return withSession(cmd, func(s *session, args []string) error {
		flags.request.Parents = args
		return flags.publish(s)
	})
}
