package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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

// refuseEmptyFilters keeps a script whose variable is unset from selecting everything.
func refuseEmptyFilters(cmd *cobra.Command, args []string) error {
	for _, name := range []string{"search", "subject", "prefix", "verdict", "agent", "on", "about"} {
		if flag := cmd.LocalFlags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty; leave it out to select everything", name)
		}
	}
	if slices.Contains(args, "") {
		return errors.New("an argument is empty; leave it out to select everything")
	}
	return nil
}

func pageFlags(cmd *cobra.Command, limit *int, after *string) {
	cmd.Flags().IntVar(limit, "limit", 50, "list at most this many")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if *limit < 1 {
			return errors.New("--limit must be at least 1")
		}
		return refuseEmptyFilters(cmd, args)
	}
	cmd.Flags().StringVar(after, "after", "", "go on from where an earlier list stopped")
}

// timeFlag adds a flag that takes a time or an age.
func timeFlag(cmd *cobra.Command, name string, moment *time.Time, usage string) {
	cmd.Flags().Var(&timeValue{moment: moment}, name, usage+": a `time` in RFC 3339, an age such as 2h or 7d, or now")
}

type timeValue struct {
	moment *time.Time
	isAge  bool
}

func (*timeValue) String() string { return "" }
func (*timeValue) Type() string   { return "time" }

func (v *timeValue) Set(text string) (err error) {
	*v.moment, v.isAge, err = pasted.Moment(text, client.ParseTime)
	return err
}

// correctAges makes the ages among a command's flags go by the lab's time, as the dates of claims do.
func (s *session) correctAges(cmd *cobra.Command) error {
	var ages []*time.Time
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if v, ok := flag.Value.(*timeValue); ok && v.isAge {
			ages = append(ages, v.moment)
		}
	})
	if len(ages) == 0 {
		return nil
	}
	ahead, err := s.node.ClockAhead(s.ctx)
	if ahead != 0 {
		s.note("warning: this machine's clock is %s %s the lab's time, by which ages go",
			lengthText(ahead.Abs().Round(time.Second)), cmp.Or(mark(ahead > 0, "ahead of"), "behind"))
	}
	for _, moment := range ages {
		*moment = moment.Add(-ahead)
	}
	return err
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
		if _, err := s.node.Claim(s.ctx, lowest); client.StatusCode(err) == http.StatusGone {
			return "", err
		}
		return "", codedError{fmt.Errorf("this node holds no claim whose id starts with %s", start), exitNotHeld}
	case len(ids) > 1:
		return "", fmt.Errorf("several claims have an id that starts with %s; give more of it", start)
	default:
		return ids[0], nil
	}
}

// anyID reads a finding's id, or a claim's, whole or short.
func (s *session) anyID(text string) (id string, sort pasted.Sort, err error) {
	if text, err = s.wholeID(text); err != nil {
		return "", sort, err
	}
	return pasted.ID(text)
}

// openInput opens a file for reading, or standard input for "-".
func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}
