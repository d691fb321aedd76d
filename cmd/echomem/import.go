package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/importer"
	"tallowreach.example/echomem/internal/sarif"
	"tallowreach.example/echomem/internal/terminal"
)

func init() { commands = append(commands, newImportCommand) }

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Publish a JSON Lines file of requests, a SARIF report or a sanitizer's log",
		Long: "Publish a JSON Lines file of requests or, as observations, the results in a SARIF\n" +
			"2.1.0 report or the faults in a log of AddressSanitizer or UBSan (- for standard\n" +
			"input). A bad line or result is named and the rest are published; the exit code\n" +
			"is then 1. One report or log counts once, however many agents import it.",
		Example: "  echomem import claims.jsonl\n  echomem import scan.sarif --project libfoo --root .\n" +
			"  echomem import asan.log --project libfoo",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeFiles,
	}
	var options importer.Options
	cmd.Flags().StringVar(&options.Project, "project", "", "the `NAME` or address of what was scanned or run, in place of the one that a report gives")
	cmd.Flags().StringVar(&options.Run, "run", "", "a `NAME` for this run of the tool, if you ran it yourself and another agent may have got the same bytes")
	cmd.Flags().BoolVar(&options.Suppressed, "suppressed", false, "import suppressed SARIF results too")
	cmd.Flags().Func("root", "the `DIR` that was the project's root where the tool ran", func(dir string) error {
		options.Roots = append(options.Roots, spellingsOf(dir)...)
		return nil
	})
	cmd.Flags().Func("rebase", "`FROM=TO`: in SARIF locations, replace the folder FROM with TO; may be repeated", func(text string) error {
		from, to, ok := strings.Cut(text, "=")
		if !ok {
			return errors.New("write it as FROM=TO")
		}
		options.Rebases = append(options.Rebases, sarif.Rebase{From: from, To: to})
		return nil
	})
	dryRun := cmd.Flags().Bool("dry-run", false, "print the requests as JSON Lines, without a node")
	publish := withSession(cmd, func(s *session, args []string) error {
		return importFile(s, args[0], options, publishSource)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dryRun {
			return importFile(&session{out: cmd.OutOrStdout(), notes: cmd.ErrOrStderr()}, args[0], options, listSource)
		}
		return publish(cmd, args)
	}
	return cmd
}

// spellingsOf lists the ways in which a tool may have written a folder. It need not exist on this machine.
func spellingsOf(dir string) []string {
	spellings := []string{dir}
	if absolute, err := filepath.Abs(dir); err == nil && dir != "" {
		spellings = append(spellings, absolute)
		if resolved, err := filepath.EvalSymlinks(absolute); err == nil {
			spellings = append(spellings, resolved)
		}
	}
	return spellings
}

func importFile(s *session, path string, options importer.Options, take func(*session, *importer.Import, *importer.Source) error) error {
	file, err := openInput(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	source, err := importer.Open(path, file, options)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, warning := range source.Warnings {
		s.note("warning: %s: %s", path, warning)
	}
	progress := terminal.NewProgress(s.notes, "read")
	var waited sync.Once
	im := &importer.Import{
		OnWait: func(cause string) {
			waited.Do(func() {
				progress.Clear()
				s.note("going on at the pace that the node allows: %s", cause)
			})
		},
		OnProgress: func(items int) { progress.Set(int64(items), expectedItems(source, file, items)) },
		OnRefusal: func(r importer.Refusal) {
			progress.Clear()
			s.note("%s: %s: %s", path, r.Where, r.Cause)
		},
		OnEnd: progress.Clear,
	}
	if err := take(s, im, source); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if im.Summary.Refused > 0 {
		return fmt.Errorf("%s: %d refused, as named above", path, im.Summary.Refused)
	}
	return nil
}

// expectedItems estimates the whole from the part of the file that gave the items so far. It is 0 for a pipe.
func expectedItems(source *importer.Source, file *os.File, items int) int64 {
	offset, seekErr := file.Seek(0, io.SeekCurrent)
	info, statErr := file.Stat()
	if source.Total > 0 || seekErr != nil || statErr != nil || offset == 0 {
		return int64(source.Total)
	}
	return int64(float64(items) * float64(info.Size()) / float64(offset))
}

func listSource(s *session, im *importer.Import, source *importer.Source) error {
	err := im.List(source, func(request json.RawMessage) error { return terminal.JSON(s.out, request) })
	saySkipped(s.note, im.Summary)
	return err
}

// publishSource prints the summary after a failure too: what it counts was published.
func publishSource(s *session, im *importer.Import, source *importer.Source) error {
	err := im.Publish(s.ctx, s.node.With(client.RetryFor(client.DefaultRetryFor)), source)
	summary := im.Summary
	var view client.View
	if err == nil {
		view = s.view()
	}
	return errors.Join(err, s.answer(struct {
		importer.Summary
		client.View
	}{summary, view}, view, func() {
		s.print("Published %s: %d stored, %d local, %d pending.", terminal.Plural(summary.Published, "claim"), summary.Stored, summary.Local, summary.Pending)
		saySkipped(s.print, summary)
	}))
}

func saySkipped(say func(format string, args ...any), summary importer.Summary) {
	if summary.Skipped == 0 {
		return
	}
	var reasons []string
	for _, reason := range slices.Sorted(maps.Keys(summary.SkippedAs)) {
		reasons = append(reasons, fmt.Sprintf("%d %s", summary.SkippedAs[reason], strings.ReplaceAll(string(reason), "_", " ")))
	}
	lines := []string{fmt.Sprintf("Skipped %s: %s.", terminal.Plural(summary.Skipped, "result"), strings.Join(reasons, ", "))}
	if summary.SkippedAs[sarif.Suppressed] > 0 {
		lines = append(lines, "--suppressed imports the suppressed ones.")
	}
	for _, line := range lines {
		say("%s", line)
	}
}
