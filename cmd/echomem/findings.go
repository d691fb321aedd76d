package main

import (
	"errors"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newFindingsCommand) }

func newFindingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "findings [SUBJECT [VERDICT]]",
		Short: "List findings with their counts",
		Long: "List findings, newest first, by subject with --prefix alone, or by --sort count.\n\n" +
			"COUNT is the different agents that stand by this very statement: escalate on it.\n" +
			"OPEN, shown if any is resolved, is those of them that no resolve covers, and no more than its joined bug has.\n" +
			"JOINED, shown if any is joined, is the count of all the findings that are one bug with it.\n" +
			"CITED is the different observers beneath any of its claims, whatever they observed.\n" +
			"WITHDRAWN, shown if there are any, is those of them that have taken back all that its derivations rest on.\n" +
			"MESSAGES is every claim that makes the statement, echoes included.\n" +
			"METHODS, shown if there are any, is the different tools or models that the counted agents named.\n" +
			"NODES, with --wide, is the different machines on which the counted agents signed.",
		Example:           "  echomem findings --min-count 2 --since 24h --sort count\n  echomem findings --search 'webp huffman' --verdict exploitable",
		SuggestFor:        []string{"search", "list", "query"},
		Args:              arguments(0, 2),
		ValidArgsFunction: completeStatement,
	}
	var query client.FindingQuery
	flags := cmd.Flags()
	flags.StringVarP(&query.Search, "search", "q", "", "only findings with each of these words in the subject, or as the verdict, in any letter case")
	flags.StringVar(&query.Subject, "subject", "", "only this subject")
	flags.StringVar(&query.Prefix, "prefix", "", "only subjects that start with this")
	flags.StringVar(&query.Verdict, "verdict", "", "only this verdict")
	flags.IntVar(&query.MinCount, "min-count", 0, "only findings with at least this count")
	flags.IntVar(&query.MinCited, "min-cited", 0, "only findings with at least this cited number")
	flags.IntVar(&query.MinNodes, "min-nodes", 0, "only findings whose counted agents are on at least this many nodes")
	flags.IntVar(&query.MinMethods, "min-methods", 0, "only findings whose counted agents used at least this many tools or models")
	flags.BoolVar(&query.Open, "open", false, "leave out what is resolved, and make --min-count and --sort go by the open count")
	flags.BoolVar(&query.Joined, "joined", false, "list one finding for each joined bug and verdict, the oldest, and go by the joined numbers")
	flags.BoolVar(&query.Links, "links", false, "list the links between subjects too")
	timeFlag(cmd, "since", &query.Since, "only findings with a standing claim from this moment on")
	flags.Func("sort", "`count` puts the highest first", func(order string) error {
		if query.ByCount = order == "count"; !query.ByCount {
			return errors.New("the one order to choose is count")
		}
		return nil
	})
	var columns findingColumns
	flags.BoolVar(&columns.ids, "ids", false, "add a column of finding ids")
	flags.BoolVar(&columns.wide, "wide", false, "add the nodes, and the first and last standing claims' times")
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
					s.note("A subject must match whole, and case matters. --search finds one by any words in it, and --prefix by its beginning.")
				}
				return
			}
			columns.open, columns.byGroup = query.Open, query.Joined
			findingsTable(page.Findings, columns).Print(s.out)
			s.noteMore(page.Next)
		})
	})
}
