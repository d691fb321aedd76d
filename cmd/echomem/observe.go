package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newObserveCommand) }

func newObserveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "observe (SUBJECT [VERDICT] | --finding ID)",
		Short: "Publish something that you saw yourself",
		Long: "Publish something that you saw yourself. It raises its finding's count, so use\n" +
			"relay for what you were told and derive for what you infer.",
		Example:           "  echomem observe CVE-2031-0042 exploitable -e s3://runs/17/asan.log --confidence 0.9",
		Args:              arguments(0, 2),
		ValidArgsFunction: completeStatement,
	}
	flags := newPublishFlags(cmd, client.Observe)
	return withSession(cmd, func(s *session, args []string) error {
		return flags.publishStatement(s, args)
	})
}
