package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newDeriveCommand) }

func newDeriveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "derive SUBJECT [VERDICT] --from CLAIM[,CLAIM...]",
		Short: "Publish a conclusion drawn from other claims",
		Long: "Publish a conclusion drawn from other claims. It is no observation: it raises\n" +
			"its finding's cited number, never its count.",
		Example:           "  echomem derive libfoo-2.4 do-not-ship --from $a,$b --body 'two exploitable crashes'",
		Args:              arguments(1, 2),
		ValidArgsFunction: completeStatement,
	}
	flags := newPublishFlags(cmd, client.Derive)
	cmd.Flags().StringSliceVar(&flags.request.Parents, "from", nil, "the ids of the claims that it rests on; may be repeated")
	cobra.CheckErr(cmd.MarkFlagRequired("from"))
	return withSession(cmd, func(s *session, args []string) error {
		flags.statement(args)
		return flags.publish(s)
	})
}
