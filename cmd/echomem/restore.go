package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/backup"
)

func init() { commands = append(commands, newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:   "restore FILE",
		Short: "Load an export into a node of the same lab",
		Long: "Load an export (- for standard input) into a node under the same authority key.\n" +
			"The node verifies every record and claim, and its peers then fetch them. Nothing is\n" +
			"deleted, and restoring twice changes nothing. Once all of it is in, a lab that had\n" +
			"lost every disk answers reads again.",
		Example:           "  echomem restore lab.jsonl\n  gunzip < lab.jsonl.gz | echomem restore -",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeFiles,
	}, func(s *session, args []string) error {
		file, err := openInput(args[0])
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		progress := terminal.NewProgress(s.notes, "blocks restored")
		r, err := backup.Restore(s.ctx, s.node.With(client.RetryFor(client.DefaultRetryFor)), file, progress.Set, func(line int, cause string) {
			progress.Clear()
			s.note("%s: line %d: %s", args[0], line, cause)
		})
		progress.Clear()
		if len(r.Revoked) > 0 {
			s.note("warning: the export has these agents revoked, so their tokens in this lab have ended: %s. `echomem enrol agent` brings one back,\n"+
				"and `echomem revoke agent` withdraws whatever it published here before the restore", strings.Join(r.Revoked, ", "))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		err = s.answer(r, s.view(), func() {
			s.print("Restored %s and %s (%d new to the node).", terminal.Plural(r.Accepted, "block"), terminal.Plural(r.Records, "record"), r.NewRecords)
		})
		if status, err := s.node.Status(s.ctx); err == nil && status.Horizon != nil {
			s.note("warning: if the lab still has a policy, restored claims from before %s will expire again; `echomem retain --all` ends it", timeText(*status.Horizon))
		}
		if err == nil && r.Refused+r.Pending > 0 {
			return fmt.Errorf("the export is not wholly restored: %d refused, %d waiting for parents", r.Refused, r.Pending)
		}
		return err
	})
}
