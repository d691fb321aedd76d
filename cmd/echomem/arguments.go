package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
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

// commandGroup returns a command that only holds others. Cobra's own would
// answer a mistyped subcommand with help and exit code 0.
func commandGroup(use, short string, members ...*cobra.Command) *cobra.Command {
	var names []string
	for _, member := range members {
		names = append(names, member.Name())
	}
	group := &cobra.Command{
		Use:                use,
		Short:              short,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE: func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("%s must be followed by %s (see `%s --help`)", use, strings.Join(names, " or "), cmd.CommandPath())
		},
	}
	group.AddCommand(members...)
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

// timeFlag adds a flag that takes a time or an age.
func timeFlag(cmd *cobra.Command, name string, moment *time.Time, usage string) {
	cmd.Flags().Func(name, usage+": a `time` in RFC 3339, an age such as 10s, or now", func(text string) (err error) {
		if age, err := time.ParseDuration(text); err == nil || text == "now" {
			*moment = time.Now().Add(-age)
			return nil
		}
		*moment, err = client.ParseTime(text)
		return err
	})
}

// openInput opens a file for reading, or standard input for "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}
