package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

func init() { commands = append(commands, newFoundCommand) }

func newFoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found --authority KEY",
		Short: "Let empty disks begin a lab",
		Long: "Let empty disks begin a lab. They cannot tell its first day from the day after it\n" +
			"lost them all, so they answer no read until you say which it is. Run this once,\n" +
			"through any founder, and never from a script that installs machines again.\n\n" +
			"It leaves a mark beside the key, and then needs --again. That gives up whatever\n" +
			"the disks have lost: to get it back, use `echomem restore` instead.",
		Args: arguments(0, 0),
	}
	authority := cmd.Flags().String("authority", "", authorityHelp)
	again := cmd.Flags().Bool("again", false, "go on without the claims that the lab has lost")
	cobra.CheckErr(cmd.MarkFlagRequired("authority"))
	return withSession(cmd, func(s *session, _ []string) error {
		done, err := cluster.Begin(s.ctx, *authority, s.node.With(client.RetryFor(client.DefaultRetryFor)), *again)
		if err != nil {
			return err
		}
		return s.answer(done, client.View{}, s.saying("The lab is founded. It answers reads once its nodes have met."))
	})
}
