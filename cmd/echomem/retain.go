package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newRetainCommand) }

func newRetainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retain (--claims N | --all)",
		Short: "Say how much the lab keeps; the rest expires on every node",
		Long: "Say how much the lab keeps. The rest expires on every node, for good, so try\n" +
			"--dry-run and export first. The latest policy holds, and without one a lab keeps all.\n\n" +
			"A node also keeps every ancestor of a kept claim, all that decides the count of its\n" +
			"finding, and every retraction.",
		Example: "  echomem retain --claims 200000000 --dry-run\n  echomem retain --all --authority lab/authority.key",
		Args:    arguments(0, 0),
	}
	policy := client.Retention{AtLeast: 24 * time.Hour, Step: time.Hour}
	flags := cmd.Flags()
	flags.IntVar(&policy.Claims, "claims", 0, "keep this many of the newest claims")
	lengthFlag(cmd, "at-least", &policy.AtLeast, "and all that are younger than this")
	flags.IntVar(&policy.KeepCount, "keep-count", 2, "and the findings with at least this count; 0 keeps none for its count")
	lengthFlag(cmd, "step", &policy.Step, "let claims go in spans of this much")
	all := flags.Bool("all", false, "keep everything from now on")
	cmd.MarkFlagsOneRequired("claims", "all")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if flags.Changed("claims") == *all || !*all && (policy.Claims < 1 || policy.KeepCount < 0) {
			return errors.New("give either --all, or --claims of at least 1 and a --keep-count of at least 0")
		}
		return nil
	}
	retain := adminCommand{
		change: func(s *session, admin *cluster.Admin, _ []string) (cluster.Change, func(), error) {
			if *all {
				done, err := admin.Retain(s.ctx, client.Retention{})
				return done, s.saying("The lab keeps every claim from now on."), err
			}
			done, err := admin.Retain(s.ctx, policy)
			return done, func() { s.printPolicy(policy) }, err
		},
		preview: func(s *session, _ []string) error {
			expiry, err := s.node.PreviewRetain(s.ctx, policy)
			if err != nil {
				return err
			}
			return s.answer(expiry, expiry.View, func() { s.printExpiry(expiry) })
		},
	}
	retain.addTo(cmd)
	for _, name := range []string{"claims", "at-least", "keep-count", "step", "dry-run"} {
		cmd.MarkFlagsMutuallyExclusive("all", name)
	}
	return cmd
}

func (s *session) printPolicy(policy client.Retention) {
	s.print("The lab keeps its newest %s, and all younger than %v.", terminal.Plural(policy.Claims, "claim"), lengthText(policy.AtLeast))
	if policy.KeepCount > 0 {
		s.print("Findings with a count of %d or more stay too.", policy.KeepCount)
	}
	s.print("The rest expire in steps of %v; `echomem status` shows a node's horizon.", lengthText(policy.Step))
}

func (s *session) printExpiry(e client.Expiry) {
	if e.Horizon == nil {
		s.print("No claim would go. Nothing was changed.")
		return
	}
	var table terminal.Table
	table.Row("horizon", timeText(*e.Horizon))
	table.Row("would go", terminal.Plural(e.Claims, "claim")+", "+terminal.Bytes(e.Bytes))
	table.Row("would stay", terminal.Plural(e.Kept, "claim"))
	table.Row("of them older", e.KeptOld)
	table.Print(s.out)
	if len(e.Holders) > 0 {
		s.print("\nThese claims keep the most old ones, by resting on them or by keeping a finding of many runs alive:")
		holders := terminal.Table{Indent: "  "}
		holders.Row("HOLDS", "AGENT", "CLAIM", "SUBJECT")
		for _, h := range e.Holders {
			holders.Row(h.Holds, h.Agent, h.ID, terminal.Cut(h.Subject, cellWidth))
		}
		holders.Print(s.out)
	}
	s.print("\nNothing was changed.")
}
