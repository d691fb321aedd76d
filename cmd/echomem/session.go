package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// patience is how long a command that someone is waiting for retries. Long work keeps the client's default.
const patience = 3 * time.Second

// A session is one run of a command that talks to a node. Answers go to out,
// and everything about them (warnings, hints, progress) to notes.
type session struct {
	ctx        context.Context
	node       *client.Client
	out, notes io.Writer
	json       bool
}

// withSession makes run the body of cmd, and adds --json.
func withSession(cmd *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	if cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		node, err := client.FromEnv(client.RetryFor(patience))
		if err != nil {
			return err
		}
		return run(&session{cmd.Context(), node, cmd.OutOrStdout(), cmd.ErrOrStderr(), *asJSON}, args)
	}
	return cmd
}

// withReadSession is withSession for commands that a node refuses while it catches up.
func withReadSession(cmd *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	stale := cmd.Flags().Bool("stale", false, "answer even while the node catches up, when counts may be out of date")
	return withSession(cmd, func(s *session, args []string) error {
		if *stale {
			s.node = s.node.With(client.Stale())
			s.note("warning: with --stale, the answer may be out of date")
		}
		err := run(s, args)
		if !cmd.Flags().Changed("stale") && client.StatusCode(err) == http.StatusServiceUnavailable {
			return fmt.Errorf("%w\nwhile a node catches up, --stale reads what it holds so far", err)
		}
		return err
	})
}

// answer prints value as JSON if that was asked for, and otherwise calls text.
// Either way it warns of a partial view.
func (s *session) answer(value any, view client.View, text func()) error {
	defer s.warnIfPartial(view)
	if s.json {
		return terminal.JSON(s.out, value)
	}
	text()
	return nil
}

func (s *session) print(format string, args ...any) { terminal.Printf(s.out, format, args...) }
func (s *session) note(format string, args ...any)  { terminal.Printf(s.notes, format, args...) }

// view asks how much of the lab the node sees, for replies that do not say. The
// command's work is done by then, so a failure is only a warning.
func (s *session) view() client.View {
	status, err := s.node.With(client.RetryFor(0)).Status(s.ctx)
	if err != nil {
		s.note("warning: cannot tell how much of the lab this node sees: %v", err)
	}
	return status.View
}

func (s *session) warnIfPartial(view client.View) {
	if view.Partial() {
		s.note("warning: %s", view.Caveat())
	}
}

func (s *session) noteMore(next string) {
	if next != "" {
		s.note("There may be more: raise --limit, or add --after %s", next)
	}
}
