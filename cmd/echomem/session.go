package main

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/node"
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
	covered    atomic.Pointer[client.View] // by the latest reply
}

// withSession makes run the body of cmd, and adds --json.
func withSession(cmd *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	if cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		s := &session{ctx: cmd.Context(), out: cmd.OutOrStdout(), notes: cmd.ErrOrStderr(), json: *asJSON}
		s.node, err = client.FromEnv(client.RetryFor(patience), client.OnView(func(view client.View) { s.covered.Store(&view) }))
		if err == nil {
			err = s.correctAges(cmd)
		}
		if err != nil {
			return err
		}
		if err = run(s, args); err != nil && exitCode(err) == exitNotHeld {
			s.warnIfPartial(s.view())
		}
		return err
	}
	return cmd
}

// withReadSession is withSession for commands that read, and adds --stale and --fresh.
func withReadSession(cmd *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	stale := cmd.Flags().Bool("stale", false, "answer even while the node catches up, when counts may be too high or too low")
	fresh := cmd.Flags().Bool("fresh", false, "answer only once the node has heard from 45% of the lab since it was asked")
	cmd.MarkFlagsMutuallyExclusive("stale", "fresh")
	return withSession(cmd, func(s *session, args []string) error {
		if *fresh {
			s.node = s.node.With(client.Fresh())
		}
		if *stale {
			s.node = s.node.With(client.Stale())
			s.warnOfStale()
		}
		err := run(s, args)
		if !*stale && client.IsCatchingUp(err) {
			return codedError{errors.New(withFlagNames(err)), exitTemporary}
		}
		return err
	})
}

// withFlagNames words a node's advice for the command line.
func withFlagNames(err error) string { return strings.Replace(err.Error(), "stale=true", "--stale", 1) }

// asOperator adds the token in a node's folder to the session's calls.
func (s *session) asOperator(dir string) error {
	token, err := node.ReadOperatorToken(dir)
	s.node = s.node.With(client.Operator(token))
	return err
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

// view returns how much of the lab the latest reply covered.
func (s *session) view() client.View {
	if view := s.covered.Load(); view != nil {
		return *view
	}
	return client.View{}
}

func (s *session) warnIfPartial(view client.View) {
	if view.Via != "" {
		s.note("note: this node is catching up, so %s answered for it", view.Via)
	}
	if view.Partial() {
		s.note("warning: %s", view.Caveat())
	}
}

func (s *session) warnOfStale() {
	s.note("warning: with --stale, the answer may be out of date, and counts too high or too low")
	ctx, cancel := context.WithTimeout(s.ctx, 10*time.Second) // so that a frozen node costs one time-out
	defer cancel()
	if status, err := s.node.With(client.RetryFor(0)).Status(ctx); err == nil && status.State != client.Ready {
		s.note("warning: %s is catching up: %s", status.Node, status.Reason)
	}
}

func (s *session) noteMore(next string) {
	if next != "" {
		s.note("There may be more: raise --limit, or add --after %s", next)
	}
}
