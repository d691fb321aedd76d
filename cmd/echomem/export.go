package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/internal/backup"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newExportCommand) }

func newExportCommand() *cobra.Command {
	return withReadSession(&cobra.Command{
		Use:   "export FILE",
		Short: "Write the node's records and accepted claims to a file",
		Long: "Write the node's signed records and accepted claims to a file that `echomem restore`\n" +
			"reads. The file appears only once it is whole. With - it goes to standard output,\n" +
			"and the summary to standard error. It holds no key, no token and no pending claim.",
		Example:           "  echomem export lab.jsonl\n  echomem export - | gzip > lab.jsonl.gz",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeFiles,
	}, func(s *session, args []string) (err error) {
		progress := terminal.NewProgress(s.notes, "blocks exported")
		var exported backup.Exported
		if args[0] == "-" {
			exported, err = backup.Export(s.ctx, s.node, s.out, progress.Set)
			s.out = s.notes
		} else if info, statErr := os.Stat(args[0]); statErr == nil && !info.Mode().IsRegular() {
			err = errors.New(args[0] + " is not a plain file; give - to write to standard output")
		} else {
			exported, err = backup.ExportFile(s.ctx, s.node, args[0], progress.Set)
		}
		progress.Clear()
		if err != nil {
			return err
		}
		return s.answer(exported, exported.View, func() {
			s.print("Exported %s and %s from %s.", terminal.Plural(exported.Blocks, "block"), terminal.Plural(exported.Records, "record"), exported.Node)
		})
	})
}
