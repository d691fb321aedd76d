package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newDeriveCommand) }

func newDeriveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "derive (SUBJECT [VERDICT] | --finding ID) --from CLAIM[,CLAIM...]",
		Short: "Publish a conclusion drawn from other claims",
		Long: "Publish a conclusion drawn from other claims. It raises its finding's count only\n" +
			"if every observation beneath it is your own. Otherwise it raises the cited number.\n" +
			"Name with --about, and not --from, another agent's claim that you only refer to.",
		Example: "  echomem derive libfoo-2.4 do-not-ship --from $a,$b --body 'two exploitable crashes'\n" +
			"  echomem derive patch-9f2c fixes-it --from $my_test --about $bug",
		Args:              arguments(0, 2),
		ValidArgsFunction: completeStatement,
	}
	flags := newPublishFlags(cmd, client.Derive)
	cmd.Flags().StringSliceVar(&flags.request.Parents, "from", nil, "the ids of the claims that it rests on; may be repeated")
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	return withSession(cmd, func(s *session, args []string) error {
		return flags.publishStatement(s, args)
	})
}
