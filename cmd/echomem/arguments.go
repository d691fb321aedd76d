package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// arguments requires between least and most arguments, and otherwise shows how the command is used.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("got %s; usage: %s", terminal.Plural(len(args), "argument"), cmd.UseLine())
		}
		return nil
	}
}

// commandGroup returns a command that only holds two others. Cobra's own would
// answer a mistyped subcommand with help and exit code 0.
func commandGroup(use, short string, first, second *cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                use,
		Short:              short,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("%s must be followed by %s or %s (see `%s --help`)",
				use, first.Name(), second.Name(), cmd.CommandPath())
		},
	}
	group.AddCommand(first, second)
	return group
}

// selectStatement narrows a query by the arguments [SUBJECT [VERDICT]].
func selectStatement(query *client.FindingQuery, args []string) {
	if len(args) > 0 {
		query.Subject = args[0]
	}
	if len(args) > 1 {
		query.Verdict = args[1]
	}
}

func pageFlags(cmd *cobra.Command, limit *int, after *string) {
	cmd.Flags().IntVar(limit, "limit", 50, "list at most this many")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *limit < 1 {
			return errors.New("--limit must be at least 1")
		}
		return nil
	}
	cmd.Flags().StringVar(after, "after", "", "go on from where an earlier list stopped")
}

// beforeFlag adds --before, which takes a time or an age.
func beforeFlag(cmd *cobra.Command, before *time.Time, usage string) {
	cmd.Flags().Func("before", usage+": a `time` in RFC 3339, or an age such as 10s", func(text string) (err error) {
		if age, err := time.ParseDuration(text); err == nil {
			*before = time.Now().Add(-age)
			return nil
		}
		*before, err = parseTime(text)
		return err
	})
}

func parseTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return parsed, errors.New("a time needs its date, hour and zone, such as 2031-03-04T10:00:00Z")
	}
	return parsed, nil
}

// openInput opens a file for reading, or standard input for "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}
