package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newNextCommand) }

func newNextCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "next",
		Short: "Get a finding to verify",
		Long: "Get the most severe open finding that has too few witnesses, and on whose subject you have given no verdict.\n" +
			"Other agents that ask get other findings. Publish what you see, even if it is the verdict not-reproduced:\n" +
			"until then, or until --patience has passed, you get the same finding again.",
		Example: "  echomem next --verdict reported --prefix libpng/\n  echomem next --want 3 --patience 1h --json",
		Args:    arguments(0, 0),
	}
	query := client.NextQuery{Patience: 10 * time.Minute}
	flags := cmd.Flags()
	flags.StringVar(&query.Prefix, "prefix", "", "only subjects that start with this")
	flags.StringVar(&query.Verdict, "verdict", "", "only this verdict")
	flags.IntVar(&query.Want, "want", 2, "how many witnesses a finding needs")
	flags.IntVar(&query.GiveUp, "give-up", 3, "leave out a finding that so many agents have failed to reproduce")
	flags.IntVar(&query.Limit, "limit", 1, "how many you will verify before you ask again")
	lengthFlag(cmd, "patience", &query.Patience, "how long one verification may take before another agent is offered the finding")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("prefix", completeSubjects))
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case query.Want < 2:
			return errors.New("--want must be at least 2")
		case query.GiveUp < 1:
			return errors.New("--give-up must be at least 1")
		case query.Limit < 1:
			return errors.New("--limit must be at least 1")
		case query.Patience == 0: // which the client would take for the default
			query.Patience = time.Nanosecond
		}
		if !flags.Changed("give-up") { // a node of release 0.5.0 would refuse it
			query.GiveUp = 0
		}
		return refuseEmptyFilters(cmd, args)
	}
	return withReadSession(cmd, func(s *session, _ []string) error {
		work, err := s.node.Next(s.ctx, query)
		if err != nil {
			return err
		}
		return s.answer(work, work.View, func() {
			switch {
			case len(work.Findings) > 0:
				findingsTable(work.Findings, findingColumns{ids: true}).Print(s.out)
			case work.Waiting > 0:
				s.print("Nothing for now: other agents come first for %s. Ask again in a few seconds.", terminal.Plural(work.Waiting, "finding"))
			default:
				s.print("No finding needs your verdict.")
			}
		})
	})
}
