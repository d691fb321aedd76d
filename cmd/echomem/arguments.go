package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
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
	cmd.Flags().Func(name, usage+": a `time` in RFC 3339, an age such as 2h or 7d, or now", func(text string) (err error) {
		*moment, err = pasted.Moment(text, client.ParseTime)
		return err
	})
}

// lengthFlag adds a flag that takes a length of time, which may be in days. Its default is what length holds.
func lengthFlag(cmd *cobra.Command, name string, length *time.Duration, usage string) {
	cmd.Flags().Func(name, usage+": a `length` such as 90m or 7d (default "+lengthText(*length)+")", func(text string) (err error) {
		*length, err = pasted.Duration(text)
		return err
	})
}

// flagError words a flag's refusal without the names of Go's functions.
func flagError(cmd *cobra.Command, err error) error {
	if number, ok := errors.AsType[*strconv.NumError](err); ok {
		cause := map[string]string{"ParseBool": "true or false", "ParseFloat": "a number such as 0.5"}[number.Func]
		cause = "must be " + cmp.Or(cause, "a whole number, in digits alone")
		if errors.Is(number, strconv.ErrRange) {
			cause = "is too large"
		}
		err = errors.New(strings.Replace(err.Error(), number.Error(), cause, 1))
	}
	return fmt.Errorf("%w (see `%s --help`)", err, cmd.CommandPath())
}

// wholeID completes a claim's short id, as the page prints it. Any other text is returned as it is.
func (s *session) wholeID(text string) (string, error) {
	start, lowest, ok := pasted.ShortID(text)
	if !ok {
		return text, nil
	}
	page, err := s.node.IDs(s.ctx, lowest, 2)
	switch ids := slices.DeleteFunc(page.IDs, func(id string) bool { return !strings.HasPrefix(id, start) }); {
	case err != nil:
		return "", err
	case len(ids) == 0:
		return "", codedError{fmt.Errorf("this node holds no claim whose id starts with %s", start), exitNotHeld}
	case len(ids) > 1:
		return "", fmt.Errorf("several claims have an id that starts with %s; give more of it", start)
	default:
		return ids[0], nil
	}
}

// openInput opens a file for reading, or standard input for "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}
