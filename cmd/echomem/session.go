package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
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
		stale := cmd.Flags().Lookup("stale")
		if stale != nil && stale.Value.String() == "true" {
			node = node.With(client.Stale())
		}
		err = run(&session{cmd.Context(), node, cmd.OutOrStdout(), cmd.ErrOrStderr(), *asJSON}, args)
		if stale != nil && !stale.Changed && client.StatusCode(err) == http.StatusServiceUnavailable {
			return fmt.Errorf("%w\nwhile a node catches up, --stale reads what it holds so far", err)
		}
		return err
	}
	return cmd
}

// withReadSession is withSession for commands that a node refuses while it catches up.
func withReadSession(cmd *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	stale := cmd.Flags().Bool("stale", false, "answer even while the node catches up, when counts may be out of date")
	return withSession(cmd, func(s *session, args []string) error {
		if *stale {
			s.note("warning: with --stale, the answer may be out of date")
		}
		return run(s, args)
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

// arguments requires between least and most arguments, and otherwise shows how the command is used.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("got %s; usage: %s", terminal.Plural(len(args), "argument"), cmd.UseLine())
		}
		return nil
	}
}

// completeSubjects offers the subjects that the node knows.
func completeSubjects(cmd *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return completeFindings(cmd, client.FindingQuery{Prefix: prefix}, func(f client.Finding) string { return f.Subject })
}

// completeStatement completes the arguments SUBJECT and VERDICT.
func completeStatement(cmd *cobra.Command, args []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	switch len(args) {
	case 0:
		return completeSubjects(cmd, args, prefix)
	case 1:
		return completeFindings(cmd, client.FindingQuery{Subject: args[0]}, func(f client.Finding) string { return f.Verdict })
	}
	return nil, cobra.ShellCompDirectiveNoFileComp
}

// completeFindings offers nothing if the node is slow or away. It leaves out text
// that a shell might expand or a terminal obey.
func completeFindings(cmd *cobra.Command, query client.FindingQuery, part func(client.Finding) string) ([]cobra.Completion, cobra.ShellCompDirective) {
	node, err := client.FromEnv(client.RetryFor(0), client.Stale())
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), time.Second)
	defer cancel()
	query.Limit = 200
	page, _ := node.Findings(ctx, query)
	var offers []cobra.Completion
	for _, finding := range page.Findings {
		text := part(finding)
		if text != "" && text == terminal.Line(text) && !strings.ContainsAny(text, "$`<>") && !slices.Contains(offers, text) {
			offers = append(offers, text)
		}
	}
	return offers, cobra.ShellCompDirectiveNoFileComp
}

func completeFiles(*cobra.Command, []string, string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveDefault
}
