package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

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
		Short: "Publish a JSON Lines file of requests, or a SARIF report's results as observations",
		Long: "Publish a JSON Lines file of requests, or a SARIF 2.1.0 report's results as\n" +
			"observations (- for standard input). A bad line or result is named and the rest\n" +
			"are published; the exit code is then 1. Importing twice never raises a count.\n\n" +
			"Import only reports that you produced: each result counts as your observation.",
		Example:           "  echomem import claims.jsonl\n  echomem import scan.sarif --rebase \"$PWD=libfoo\"",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeFiles,
	}
	var rebases []sarif.Rebase
	cmd.Flags().Func("rebase", "`FROM=TO`: in SARIF locations, replace the folder FROM with TO; may be repeated", func(text string) error {
		from, to, ok := strings.Cut(text, "=")
		if !ok {
			return errors.New("write it as FROM=TO")
		}
		rebases = append(rebases, sarif.Rebase{From: from, To: to})
		return nil
	})
	dryRun := cmd.Flags().Bool("dry-run", false, "print the requests as JSON Lines, without a node")
	publish := withSession(cmd, func(s *session, args []string) error {
		return importFile(s, args[0], rebases, publishSource)
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dryRun {
			return importFile(&session{out: cmd.OutOrStdout(), notes: cmd.ErrOrStderr()}, args[0], rebases, listSource)
		}
		return publish(cmd, args)
	}
	return cmd
}

func importFile(s *session, path string, rebases []sarif.Rebase, take func(*session, *importer.Import, *importer.Source) error) error {
	file, err := openInput(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	source, err := importer.Open(path, file, rebases)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, warning := range source.Warnings {
		s.note("warning: %s: %s", path, warning)
	}
	progress := terminal.NewProgress(s.notes, "read")
	im := &importer.Import{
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
	if im.Summary.Skipped > 0 {
		s.note("%s", skippedText(im.Summary))
	}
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
		if summary.Skipped > 0 {
			s.print("%s", skippedText(summary))
		}
	}))
}

func skippedText(summary importer.Summary) string {
	var reasons []string
	for _, reason := range slices.Sorted(maps.Keys(summary.SkippedAs)) {
		reasons = append(reasons, fmt.Sprintf("%d %s", summary.SkippedAs[reason], strings.ReplaceAll(string(reason), "_", " ")))
	}
	return fmt.Sprintf("Skipped %s: %s.", terminal.Plural(summary.Skipped, "result"), strings.Join(reasons, ", "))
}
