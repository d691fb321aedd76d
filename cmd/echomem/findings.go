package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newFindingsCommand) }

// cellWidth is the most characters of a verdict or a body that a table shows.
const cellWidth = 48

func newFindingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "findings [SUBJECT [VERDICT]]",
		Short: "List findings with their counts",
		Long: "List findings, newest first, or by subject with --prefix alone.\n\n" +
			"COUNT is the different agents that observed this very statement: escalate on it.\n" +
			"CITED is the different observers beneath any of its claims, whatever they observed.\n" +
			"MESSAGES is every claim that makes the statement, echoes included.",
		Example:           "  echomem findings --min-count 2\n  echomem findings --prefix libfoo/ --verdict exploitable",
		SuggestFor:        []string{"search", "list", "query"},
		Args:              arguments(0, 2),
		ValidArgsFunction: completeStatement,
	}
	var query client.FindingQuery
	flags := cmd.Flags()
	flags.StringVar(&query.Subject, "subject", "", "only this subject")
	flags.StringVar(&query.Prefix, "prefix", "", "only subjects that start with this")
	flags.StringVar(&query.Verdict, "verdict", "", "only this verdict")
	flags.IntVar(&query.MinCount, "min-count", 0, "only findings with at least this count")
	flags.IntVar(&query.MinCited, "min-cited", 0, "only findings with at least this cited number")
	ids := flags.Bool("ids", false, "add a column of finding ids")
	pageFlags(cmd, &query.Limit, &query.After)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("subject", completeSubjects))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("prefix", completeSubjects))
	return withReadSession(cmd, func(s *session, args []string) error {
		selectStatement(&query, args)
		page, err := s.node.FirstFindings(s.ctx, query)
		if err != nil {
			return err
		}
		return s.answer(page, page.View, func() {
			if len(page.Findings) == 0 {
				s.print("No finding matches.")
				if query.Subject != "" {
					s.note("A subject must match whole, and case matters. --prefix finds one from its beginning.")
				}
				return
			}
			findingsTable(page.Findings, *ids).Print(s.out)
			s.noteMore(page.Next)
		})
	})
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

func findingsTable(findings []client.Finding, ids bool) *terminal.Table {
	columns := []any{"COUNT", "CITED", "MESSAGES", "VERDICT", "SUBJECT"}
	if ids {
		columns = append(columns, "FINDING")
	}
	table := new(terminal.Table)
	table.Row(columns...)
	for _, f := range findings {
		table.Row([]any{f.Count, f.Cited, f.Claims, verdictCell(f.Verdict, f.Body), f.Subject, f.ID}[:len(columns)]...)
	}
	return table
}

// verdictCell is the verdict or, in quotes, the start of the body that stands for one.
func verdictCell(verdict, body string) string {
	if verdict != "" {
		return terminal.Cut(verdict, cellWidth)
	}
	return `"` + terminal.Cut(strings.Join(strings.Fields(body), " "), cellWidth-2) + `"`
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

func (s *session) noteMore(next string) {
	if next != "" {
		s.note("There may be more: raise --limit, or add --after %s", next)
	}
}
