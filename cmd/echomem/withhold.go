package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/pasted"
)

func init() { commands = append(commands, newWithholdCommand) }

func newWithholdCommand() *cobra.Command {
	withhold := adminCommand{change: func(s *session, admin *cluster.Admin, args []string) (cluster.Change, func(), error) {
		ids, err := pasted.ClaimIDs(args[0])
		if err != nil {
			return cluster.Change{}, nil, err
		}
		done, err := admin.Withhold(s.ctx, ids[0])
		return done, s.saying("Withheld the body and evidence of %s.\nIf it held a secret, change that too: agents may have read it.", done.Withheld), err
	}}
	return withhold.addTo(&cobra.Command{
		Use:   "withhold CLAIM",
		Short: "Stop every node from showing a claim's body and evidence",
		Long: "Stop every node from showing a claim's body and evidence, through a relay or a finding\n" +
			"too. Given a relay, it withholds the claim that the text came from. No count changes,\n" +
			"and it cannot be undone. The bytes stay on disk until the claim expires, so an export\n" +
			"then needs the operator's token.",
		Args: arguments(1, 1),
	})
}
