package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newCompareCommand) }

func newCompareCommand() *cobra.Command {
	return withReadSession(&cobra.Command{
		Use:   "compare CLAIM_A CLAIM_B",
		Short: "Say whether one claim adds independent support to another",
		Long:  "Say what claim b adds to claim a, by the observations beneath each.",
		Args:  arguments(2, 2),
	}, func(s *session, args []string) error {
		ids, err := pasted.ClaimIDs(args...)
		if err != nil {
			return err
		}
		c, err := s.node.Compare(s.ctx, ids[0], ids[1])
		if err != nil {
			return err
		}
		view := s.view()
		return s.answer(struct {
			client.Comparison
			client.View
		}{c, view}, view, func() {
			s.print("%s.\n", c.Verdict())
			var table terminal.Table
			table.Row("observations beneath both", c.Shared)
			table.Row("beneath a only", c.OnlyA)
			table.Row("beneath b only", c.OnlyB)
			if c.Copied > 0 {
				table.Row("of those, with a run of a's or copied", c.Copied)
			}
			table.Row("observers that b adds", c.NewOrigins)
			table.Print(s.out)
		})
	})
}
