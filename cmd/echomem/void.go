package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newVoidCommand) }

type voidFlags struct {
	since, until time.Time
	datedOnly    bool
}

func newVoidCommand() *cobra.Command {
	var f voidFlags
	cmd := &cobra.Command{
		Use:   "agent NAME --since TIME --until TIME",
		Short: "Withdraw what an agent did in a span of time",
		Long: "Withdraw what an agent observed, derived, retracted and resolved in a span of time, so\n" +
			"counts may rise as well as fall. Its token and its other work are left alone. This cannot\n" +
			"be undone, so try --dry-run first.\n\n" +
			"It covers what is dated in the span. Run on the agent's own node, it also covers what\n" +
			"the agent published in the span under another date. If the span has yet to end, that node\n" +
			"refuses such claims until then.",
		Example: "  echomem void agent fuzz-2 --since 2031-03-04T09:00:00Z --until 2h --dry-run",
		Args:    arguments(1, 1),
	}
	timeFlag(cmd, "since", &f.since, "from this moment on")
	timeFlag(cmd, "until", &f.until, "up to, but not including, this moment")
	cmd.Flags().BoolVar(&f.datedOnly, "dated-only", false, "leave what was published in the span under another date")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("since"), cmd.MarkFlagRequired("until")))
	void := adminCommand{check: f.check, change: f.void, preview: f.preview}
	void.addTo(cmd).MarkFlagsMutuallyExclusive("dated-only", "dry-run")
	return commandGroup("void", "Withdraw an agent's claims of a span of time", cmd)
}

func (f *voidFlags) check() error {
	if !f.since.Before(f.until) {
		return errors.New("--since must be earlier than --until")
	}
	return nil
}

func (f *voidFlags) preview(s *session, args []string) error {
	falls, err := s.dryRunner().PreviewVoid(s.ctx, args[0], f.since, f.until)
	if err == nil && !s.json {
		s.printMisdated("This would also void", falls.Misdated)
	}
	defer s.warnOfUncovered(falls.Misdated)
	return s.answerFalls(falls, err)
}

// void covers the span's own dates first, which needs no search, and so cannot be held up by one.
func (f *voidFlags) void(s *session, admin *cluster.Admin, args []string) (done cluster.Change, describe func(), err error) {
	agent := args[0]
	describe = func() {
		s.print("Voided what %s dated from %s until %s.", agent, timeText(f.since), timeText(f.until))
		s.printMisdated("Also voided", done.Misdated)
	}
	span := client.Span{Since: f.since, Until: f.until}
	if f.datedOnly {
		done, err = admin.Void(s.ctx, agent, span)
		return done, describe, err
	}
	if done, err = admin.VoidPublished(s.ctx, agent, span); err != nil {
		return done, describe, err
	}
	falls, err := s.dryRunner().With(client.Stale()).PreviewVoid(s.ctx, agent, f.since, f.until)
	if err == nil && len(falls.Misdated.Spans) > 0 {
		done, err = admin.Void(s.ctx, agent, falls.Misdated.Spans...)
	}
	if err != nil {
		return done, nil, fmt.Errorf("what is dated in the span is voided, but not yet what was published in it under another date; run this again: %w", err)
	}
	done.Misdated = falls.Misdated
	s.warnOfUncovered(done.Misdated)
	return done, describe, nil
}

func (s *session) printMisdated(verb string, m client.Misdated) {
	if m.Claims == 0 {
		return
	}
	s.print("%s %s that it published in the span under these dates:", verb, terminal.Plural(m.Claims, "claim"))
	for _, span := range m.Spans {
		s.print("  from %s until %s", span.Since.Format(time.RFC3339Nano), span.Until.Format(time.RFC3339Nano))
	}
}

func (s *session) warnOfUncovered(m client.Misdated) {
	const mostNamed = 5
	if m.Uncovered > 0 {
		s.note("warning: the void leaves %s that the agent dated outside the span, and may have published in it: %s%s. "+
			"Only the agent's own node covers them, if it has a record of that time, the agent's other work has none of their dates, and up to 1,000 voids suffice. "+
			"Run this there, or give a span that holds their dates.", terminal.Plural(m.Uncovered, "claim"),
			strings.Join(m.UncoveredIDs[:min(len(m.UncoveredIDs), mostNamed)], ", "), mark(m.Uncovered > mostNamed, ", ..."))
	}
}
