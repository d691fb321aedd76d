package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/backup"
)

func init() { commands = append(commands, newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DIR|FILE",
		Short: "Load a backup or an export into a node of the same lab",
		Long: "Load a folder of backups, or an export (- for standard input), into a node under the\n" +
			"same authority key. The node verifies every record and claim, and its peers then fetch\n" +
			"them. Nothing is deleted, and restoring twice changes nothing. The lab answers no reads\n" +
			"until all of it is in, and then does even if it had lost every disk. That needs --dir.\n" +
			"If a restore stops midway, reads wait until it is run again or abandoned.\n" +
			"A folder gives the claims of all its snapshots, and the policy then drops what it does\n" +
			"not keep. A damaged file is named, and the rest is restored.",
		Example:           "  echomem restore /backups/lab\n  gunzip < lab.jsonl.gz | echomem restore -",
		ValidArgsFunction: completeFiles,
	}
	latest := cmd.Flags().Bool("latest", false, "restore only the folder's newest snapshot")
	abandon := cmd.Flags().Bool("abandon", false, "load nothing, and have the lab answer with the part that any unfinished restore has brought")
	asOperator := operatorFlag(cmd, "if the node lacks any of the claims")
	restore := func(s *session, args []string) error {
		if *abandon {
			return s.abandonRestores()
		}
		if info, err := os.Stat(args[0]); args[0] != "-" && err == nil && info.IsDir() || *latest {
			return openBackups(s, args[0], "claims restored").restore(*latest)
		}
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
		s.warnOfRestore(r)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		err = s.answer(r, s.view(), func() { s.printRestored(r) })
		s.warnOfHorizon()
		if err == nil && r.Refused+r.Pending > 0 {
			return fmt.Errorf("the export is not wholly restored: %d refused, %d waiting for parents", r.Refused, r.Pending)
		}
		return err
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *abandon {
			return arguments(0, 0)(cmd, args)
		}
		return arguments(1, 1)(cmd, args)
	}
	return withSession(cmd, func(s *session, args []string) error {
		return asOperator(s, func() error { return restore(s, args) })
	})
}

func (s *session) printRestored(r backup.Restored) {
	s.print("Restored %s and %s (%d new to the node).", terminal.Plural(r.Accepted, "block"), terminal.Plural(r.Records, "record"), r.NewRecords)
	if r.Pending > 0 {
		s.print("Pending, for lack of a parent: %d.", r.Pending)
	}
}

func (s *session) abandonRestores() error {
	hold, err := s.node.ReleaseReads(s.ctx, "")
	if err != nil {
		return err
	}
	status, err := s.node.Status(s.ctx)
	if err != nil {
		return err
	} else if status.State != client.Ready {
		return fmt.Errorf("every unfinished restore is given up, but this node still answers no reads: %s", status.Reason)
	}
	return s.answer(hold, s.view(), func() { s.print("No restore holds back the lab's reads now.") })
}

func (s *session) warnOfRestore(r backup.Restored) {
	if r.Held {
		s.note("warning: a restore is unfinished, so the lab answers no reads. If it has stopped, run it again with all that it read,\n" +
			"or run `echomem restore --abandon` to go on with the part that came, in which fixed bugs may be open")
	}
	if len(r.Revoked) > 0 {
		s.note("warning: the backup has these agents revoked, so their tokens in this lab have ended: %s. `echomem enrol agent` brings one back,\n"+
			"and `echomem revoke agent` withdraws whatever it published here before the restore", strings.Join(r.Revoked, ", "))
	}
	if len(r.Demoted) > 0 {
		s.note("warning: these agents were curators, and their keys in this lab are not: %s. Their earlier links hold.\n"+
			"`echomem enrol agent --replace --curator` makes one a curator again", strings.Join(r.Demoted, ", "))
	}
}

func (s *session) warnOfHorizon() {
	if status, err := s.node.Status(s.ctx); err == nil && status.Horizon != nil {
		s.note("warning: if the lab still has a policy, restored claims from before %s will expire again; `echomem retain --all` ends it", timeText(*status.Horizon))
	}
}

func (b *backups) restore(latest bool) error {
	options := backup.RestoreOptions{Latest: latest, Progress: b.show, OnRefusal: b.tell}
	r, err := b.folder.Restore(b.ctx, b.node.With(client.RetryFor(client.DefaultRetryFor)), options)
	if client.TypeOf(err) == client.ProblemDiskFull && !latest {
		err = fmt.Errorf("%w\n--latest leaves out the claims that had expired by the newest snapshot", err)
	}
	err = b.report(r, err, func() { b.printRestored(r.Restored) })
	b.warnOfRestore(r.Restored)
	if err != nil {
		return err
	}
	b.warnOfHorizon()
	for _, id := range r.LostRetractions {
		b.note("warning: the retraction %s is lost, so what it withdrew may count again", id)
	}
	if r.LostRecords > 0 {
		b.note("warning: records are lost, so what they voided, revoked or withheld may count or show again; sign those anew")
	}
	if r.Whole && r.RefusedPending+int64(r.LostPages) > 0 {
		return fmt.Errorf("every accepted claim is restored, but not every pending one: %d refused, and %s of them damaged.\n"+
			"What this node has no room for goes to the others, given --dir. If all are full, raise its pending_bytes, restart it and restore again, or try --latest", r.RefusedPending, terminal.Plural(r.LostPages, "file"))
	} else if r.Whole {
		return nil
	}
	return fmt.Errorf("the backup may not be wholly restored, so counts may be too high or too low: at least %d unreadable, %d without their parents, %d refused.\n"+
		"Restore another copy too, or try --latest if the damage is old. A lab that has lost every disk waits for that, or for `echomem found --again`",
		r.Unreadable, r.Orphaned, r.Refused)
}
