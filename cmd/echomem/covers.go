package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/tools/backup"
)

func init() { commands = append(commands, newCoversCommand) }

func newCoversCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "covers NEW OLD",
		Short: "Check that a new export may replace an old one",
		Long: "Fail if the export OLD holds a claim that the export NEW lacks, expired or not, or if\n" +
			"either is not whole. It verifies each claim of NEW, and wants the authority's records\n" +
			"of OLD there too. `echomem export FILE` checks this itself; a script that deletes\n" +
			"an export should check first. Either file may be gzipped. It needs no node.",
		Example:           "  sync new.jsonl.gz && echomem covers --replace new.jsonl.gz lab.jsonl.gz",
		Args:              arguments(2, 2),
		ValidArgsFunction: completeFiles,
	}
	replace := cmd.Flags().Bool("replace", false, "move NEW to OLD as export does, keeping OLD under another name unless NEW covers it")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *replace {
			return backup.Replace(cmd.Context(), args[0], args[1], noteTo(cmd))
		}
		return backup.Covers(cmd.Context(), args[0], args[1])
	}
	return cmd
}

func noteTo(cmd *cobra.Command) func(string) {
	return func(note string) { _, _ = fmt.Fprintln(cmd.ErrOrStderr(), note) }
}
