package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newFindingsCommand) }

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
