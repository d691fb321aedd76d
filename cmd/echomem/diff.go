package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/diff"
)

func init() { commands = append(commands, newDiffCommand) }

func newDiffCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "diff OTHER_API",
		Short: "Say which ids two nodes differ by",
		Long: "Say which accepted ids this node (<) and another (>) differ by. ECHOMEM_OTHER_TOKEN\n" +
			"is the token of an agent on the other node. The exit code is 4 if they differ.\n\n" +
			"Busy nodes always differ by their newest claims: leave those out with --before 10s.",
		Example: "  ECHOMEM_OTHER_TOKEN=... echomem diff http://127.0.0.1:7402 --before 10s",
		Args:    arguments(1, 1),
	}
	var options diff.Options
	timeFlag(cmd, "before", &options.Before, "compare only older claims")
	cmd.Flags().IntVar(&options.Limit, "limit", 1000, "list at most this many ids")
	return withReadSession(cmd, func(s *session, args []string) error {
		token := strings.TrimSpace(os.Getenv("ECHOMEM_OTHER_TOKEN"))
		if token == "" {
			return errors.New("ECHOMEM_OTHER_TOKEN must be the token of an agent on the other node, and is not set")
		}
		if !strings.Contains(args[0], "://") {
			return errors.New("OTHER_API must be a node's address, such as http://127.0.0.1:7402")
		}
		progress := terminal.NewProgress(s.notes, "ids compared")
		options.OnProgress = func(ids int64) { progress.Set(ids, 0) }
		other := client.New(args[0], token, client.Stale(), client.OwnAnswer(), client.RetryFor(patience))
		d, err := diff.Compare(s.ctx, s.node.With(client.Stale(), client.OwnAnswer()), other, options)
		progress.Clear()
		if err == nil {
			err = s.answer(d, d.A.View, func() { s.printDifference(d) })
		}
		if err == nil && !d.Equal {
			return codedError{errors.New("the nodes differ"), exitDiffer}
		}
		return err
	})
}

func (s *session) printDifference(d diff.Difference) {
	for _, id := range d.OnlyA {
		s.print("< %s", id)
	}
	for _, id := range d.OnlyB {
		s.print("> %s", id)
	}
	if d.Equal {
		s.print("%s and %s hold the same claims and records.", d.A.Node, d.B.Node)
	} else {
		s.print("%s only on %s (<), %d only on %s (>).", terminal.Plural(len(d.OnlyA), "claim"), d.A.Node, len(d.OnlyB), d.B.Node)
	}
	if d.More {
		s.print("More ids differ: raise --limit.")
	}
	if d.RecordsDiffer {
		s.print("Their records differ: enrolments or revocations, voids or policies.")
	}
	for _, status := range []client.Status{d.A, d.B} {
		if status.State != client.Ready || status.Partial() {
			s.print("%s is %s%s, and sees %d of %d nodes.", status.Node, status.State, marks(status.Reason), status.Connected, status.Roster)
		}
	}
	if d.Horizon != nil {
		s.print("One has let more expire than the other so far, so claims from before %s were not compared.", timeText(*d.Horizon))
	}
}
