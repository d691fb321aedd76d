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
	after        string
	datedOnly    bool
}

func newVoidCommand() *cobra.Command {
	var f voidFlags
	cmd := &cobra.Command{
		Use:   "agent NAME {--since TIME --until TIME | --after CLAIM}",
		Short: "Withdraw what an agent did in a span of time",
		Long: "Withdraw what an agent observed, derived, retracted and resolved in a span of time, so\n" +
			"counts may rise as well as fall. Its token and its other work are left alone. This cannot\n" +
			"be undone, so try --dry-run first.\n\n" +
			"It covers what is dated in the span. Run on the agent's own node, it also covers what\n" +
			"the agent published in the span under another date. If the span has yet to end, that node\n" +
			"refuses such claims until then. If any may be left, it says why, and exits with 1.\n\n" +
			"--after goes by the order in which the agent's node took claims, so run it there.",
		Example: "  echomem void agent fuzz-2 --since 2031-03-04T09:00:00Z --until 2h --dry-run",
		Args:    arguments(1, 1),
	}
	timeFlag(cmd, "since", &f.since, "from this moment on")
	timeFlag(cmd, "until", &f.until, "up to, but not including, this moment")
	cmd.Flags().BoolVar(&f.datedOnly, "dated-only", false, "leave what was published in the span under another date")
	cmd.Flags().StringVar(&f.after, "after", "", "in place of a span: all that the agent has published after this `claim`, and all its pending claims")
	cmd.MarkFlagsOneRequired("since", "after")
	cmd.MarkFlagsRequiredTogether("since", "until")
	cmd.MarkFlagsMutuallyExclusive("since", "after")
	cmd.MarkFlagsMutuallyExclusive("dated-only", "after")
	void := adminCommand{check: f.check, change: f.void, preview: f.preview}
	void.addTo(cmd).MarkFlagsMutuallyExclusive("dated-only", "dry-run")
	return commandGroup("void", "Withdraw an agent's claims of a span of time", cmd)
}

func (f *voidFlags) check() error {
	if f.after == "" && !f.since.Before(f.until) {
		return errors.New("--since must be earlier than --until")
	}
	return nil
}

func (f *voidFlags) ask(s *session, node *client.Client, agent string) (client.Falls, error) {
	if f.after == "" {
		falls, err := node.PreviewVoid(s.ctx, agent, f.since, f.until)
		falls.Misdated = withOlderNodesDoubt(falls.Misdated)
		return falls, err
	}
	after, _, err := s.anyID(f.after)
	if err != nil {
		return client.Falls{}, err
	}
	return node.PreviewVoidAfter(s.ctx, agent, after)
}

// withOlderNodesDoubt leaves uncovered what a node of 0.5.0 has found, since that gives neither ids nor doubts.
func withOlderNodesDoubt(m client.Misdated) client.Misdated {
	if m.Uncovered, m.Claims = m.Uncovered+m.Claims, 0; m.Uncovered > 0 && len(m.Doubts) == 0 {
		m.Doubts = []string{"this node runs an earlier release, so use that release's command, or run this again after `echomem upgrade finalize`"}
	}
	return m
}

func (f *voidFlags) preview(s *session, args []string) error {
	falls, err := f.ask(s, s.dryRunner(), args[0])
	if err == nil && !s.json {
		s.printNamed("This would "+mark(f.after == "", "also ")+"void", falls.Misdated)
	}
	if len(falls.Misdated.Doubts) > 0 {
		defer s.note("warning: the void %s.", whatIsLeft(falls.Misdated))
	}
	return s.answerFalls(falls, err)
}

// void covers the span's own dates first, which needs no search, and so cannot be held up by one.
func (f *voidFlags) void(s *session, admin *cluster.Admin, args []string) (done cluster.Change, describe func(), err error) {
	agent, span := args[0], client.Span{Since: f.since, Until: f.until}
	describe = func() {
		if f.after == "" {
			s.print("Voided what %s dated from %s until %s.", agent, timeText(f.since), timeText(f.until))
			s.printNamed("Also voided", done.Misdated)
		} else if len(done.Misdated.Named) > 0 {
			s.printNamed("Voided", done.Misdated)
		} else {
			s.print("%s has published nothing since then that is not voided.", agent)
		}
	}
	if f.datedOnly {
		done, err = admin.Void(s.ctx, agent, span)
		return done, describe, err
	} else if f.after == "" {
		if done, err = admin.VoidPublished(s.ctx, agent, span); err != nil {
			return done, describe, err
		}
	}
	falls, err := f.ask(s, s.dryRunner().With(client.Stale()), agent)
	if named := falls.Misdated.Named; err == nil && (len(named) > 0 || f.after != "") {
		done, err = admin.VoidNamed(s.ctx, agent, named)
	}
	if err != nil && f.after == "" {
		err = fmt.Errorf("what is dated in the span is voided, but not yet what was published in it under another date; run this again: %w", err)
	}
	if done.Misdated = falls.Misdated; err != nil || len(done.Misdated.Doubts) == 0 {
		return done, describe, err
	}
	voided := mark(f.after == "", "what is dated in the span, and ") + terminal.Plural(len(done.Misdated.Named), "claim") + " by id"
	return done, nil, fmt.Errorf("voided %s, but the void %s", voided, whatIsLeft(done.Misdated))
}

const mostShownIDs = 5

func (s *session) printNamed(verb string, m client.Misdated) {
	if len(m.Named) == 0 {
		return
	}
	s.print("%s %s by id, which it published then:", verb, terminal.Plural(len(m.Named), "claim"))
	for _, c := range m.Named[:min(len(m.Named), mostShownIDs)] {
		s.print("  %s, dated %s", c.ID, timeText(c.At))
	}
	if len(m.Named) > mostShownIDs {
		s.print("  and %d more, which --json lists", len(m.Named)-mostShownIDs)
	}
}

func whatIsLeft(m client.Misdated) string {
	what := "may leave claims that the agent published then under another date"
	if m.Uncovered > 0 {
		what = fmt.Sprintf("leaves %s that the agent may have published then", terminal.Plural(m.Uncovered, "claim"))
	}
	if ids := m.UncoveredIDs; len(ids) > 0 {
		what += " (" + strings.Join(ids[:min(len(ids), mostShownIDs)], ", ") + mark(m.Uncovered > mostShownIDs, ", ...") + ")"
	}
	return what + ": " + strings.Join(m.Doubts, "; ")
}
