package main

import (
	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/backup"
)

func init() { commands = append(commands, newCoversCommand) }

func newCoversCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "covers NEW OLD",
		Short: "Check that a new export may replace an old one",
		Long: "Fail if the export OLD holds a claim that the export NEW lacks, unless that may\n" +
			"have expired. `echomem export FILE` checks this itself; a script that replaces or\n" +
			"deletes an export should check first. Either file may be gzipped. It needs no node.",
		Example:           "  echomem covers new.jsonl.gz lab.jsonl.gz && mv new.jsonl.gz lab.jsonl.gz",
		Args:              arguments(2, 2),
		ValidArgsFunction: completeFiles,
		RunE:              func(cmd *cobra.Command, args []string) error { return backup.Covers(cmd.Context(), args[0], args[1]) },
	}
}
