package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
)

func init() { commands = append(commands, newVoidCommand) }

func newVoidCommand() *cobra.Command {
	var since, until time.Time
	cmd := &cobra.Command{
		Use:   "agent NAME --since TIME --until TIME",
		Short: "Withdraw what an agent dated in a span of time",
		Long: "Withdraw what an agent observed, derived, retracted and resolved in a span of time, so\n" +
			"counts may rise as well as fall. Its token and its other work are left alone. This cannot\n" +
			"be undone, so try --dry-run first. The span goes by each claim's own time.",
		Example: "  echomem void agent fuzz-2 --since 2031-03-04T09:00:00Z --until 2h --dry-run",
		Args:    arguments(1, 1),
	}
	timeFlag(cmd, "since", &since, "from this moment on")
	timeFlag(cmd, "until", &until, "up to, but not including, this moment")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("since"), cmd.MarkFlagRequired("until")))
	void := adminCommand{
		check: func() error {
			if !since.Before(until) {
				return errors.New("--since must be earlier than --until")
			}
			return nil
		},
		change: func(s *session, admin *cluster.Admin, args []string) (cluster.Change, func(), error) {
			done, err := admin.Void(s.ctx, args[0], since, until)
			return done, s.saying("Voided what %s dated from %s until %s.", args[0], timeText(since), timeText(until)), err
		},
		preview: func(s *session, args []string) error {
			return s.answerFalls(s.node.PreviewVoid(s.ctx, args[0], since, until))
		},
	}
	return commandGroup("void", "Withdraw an agent's claims of a span of time", void.addTo(cmd))
}
