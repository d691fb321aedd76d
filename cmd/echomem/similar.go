package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/importer"
)

func init() { commands = append(commands, newSimilarCommand) }

func newSimilarCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "similar FILE... | TEXT... | ID",
		Short: "List the findings that are like a crash, a text or a finding",
		Long: "List the findings that are like a crash log (- for standard input), some words, a finding or a claim.\n" +
			"It publishes nothing. From a score of 0.7, two crashes are most likely one bug: check, and join them with `same`.",
		Example:           "  echomem similar asan.log --project libfoo\n  echomem similar dangling pointer in drop_name",
		Args:              arguments(1, math.MaxInt),
		ValidArgsFunction: completeFiles,
	}
	var options importer.Options
	cmd.Flags().StringVar(&options.Project, "project", "", "compare a crash only with those of the project with this `NAME`")
	limit := cmd.Flags().Int("limit", 5, "the most matches for each fault, up to 25")
	return withReadSession(cmd, func(s *session, args []string) error {
		if *limit < 1 {
			return errors.New("--limit must be at least 1")
		}
		found, err := s.similarToAll(args, options, *limit)
		if err != nil {
			return err
		}
		return s.answer(found, found.View, func() {
			if len(found.Matches) == 0 {
				s.print("No finding is like it.")
			}
			s.printMatches(found.Matches)
		})
	})
}

// A match may say which crash it is like, where there are several.
type match struct {
	client.Match
	Like string `json:"like,omitempty"`
}

type matches struct {
	Matches []match `json:"matches"`
	client.View
}

func (m *matches) add(found client.Matches, like string) {
	m.View = found.View
	for _, one := range found.Matches {
		m.Matches = append(m.Matches, match{one, like})
	}
}

// similarToAll takes its arguments for files if each is one or looks like a path, and some are. Any others are words.
func (s *session) similarToAll(args []string, options importer.Options, limit int) (all matches, err error) {
	isWord := func(arg string) bool { return !isFile(arg) && !looksLikePath(arg) }
	if len(args) == 1 || slices.ContainsFunc(args, isWord) || !slices.ContainsFunc(args, isFile) {
		return s.similar(strings.Join(args, " "), options, limit)
	}
	all.Matches = []match{}
	for _, file := range args {
		found, err := s.similar(file, options, limit)
		if err != nil {
			return all, err
		}
		for _, m := range found.Matches {
			m.Like = file + mark(m.Like != "", ": "+m.Like)
			all.Matches = append(all.Matches, m)
		}
		all.View = found.View
	}
	return all, nil
}

func isFile(arg string) bool {
	info, err := os.Stat(arg)
	return err == nil && !info.IsDir()
}

func looksLikePath(arg string) bool {
	return strings.ContainsAny(arg, "./") && !strings.ContainsAny(arg, " \n")
}

func (s *session) similar(arg string, options importer.Options, limit int) (all matches, err error) {
	all.Matches = []match{}
	var input io.Reader = strings.NewReader(arg)
	_, sort, _ := pasted.ID(arg)
	_, _, short := pasted.ShortID(arg)
	switch _, statErr := os.Stat(arg); {
	case statErr == nil || arg == "-":
		file, err := openInput(arg)
		if err != nil {
			return all, err
		}
		defer func() { _ = file.Close() }()
		input = file
	case sort != pasted.Neither || short:
		id, _, err := s.anyID(arg)
		if err != nil {
			return all, err
		}
		found, err := s.node.SimilarTo(s.ctx, id, limit)
		all.add(found, "")
		return all, err
	case strings.TrimSpace(arg) == "":
		return all, errors.New("the text is empty")
	case looksLikePath(arg): // or a mistyped path would be like nothing
		return all, fmt.Errorf("there is no file %s; to search for that text, add a space or another word", terminal.Cut(arg, 200))
	}
	if options.Shared, err = projectOptions(""); err != nil {
		return all, err
	}
	questions, warnings, err := importer.Questions(input, options)
	if err != nil {
		return all, fmt.Errorf("%s: %w", terminal.Cut(arg, 200), err)
	}
	for _, warning := range warnings {
		s.note("warning: %s", warning)
	}
	for _, q := range questions {
		found, err := s.node.Similar(s.ctx, q, limit)
		if err != nil {
			return all, err
		}
		all.add(found, mark(len(questions) > 1, q.Subject))
	}
	return all, nil
}

func (s *session) printMatches(all []match) {
	for i, m := range all {
		if m.Like != "" && (i == 0 || all[i-1].Like != m.Like) {
			s.print("\nLike %s:", m.Like)
		}
		state := marks(mark(m.Verdict != "", m.Verdict), fmt.Sprint("count ", m.JoinedCount), mark(m.Joined().ResolvedBy != "", fmt.Sprint("resolved, open ", m.JoinedOpenCount)))
		s.print("%.2f  %s%s\n      %s%s\n      finding %s", math.Floor(m.Score*100)/100, m.Subject, state, mark(m.Score >= client.Sure, "sure: "), m.Why, m.ID)
	}
}

// suggestions returns the few findings that may be one bug with a finding. They come with another answer, which a failure must not spoil.
func (s *session) suggestions(finding, like string) ([]match, error) {
	const most = 3
	var all matches
	found, err := s.node.With(client.RetryFor(0)).SimilarTo(s.ctx, finding, most)
	all.add(found, like)
	return slices.DeleteFunc(all.Matches, func(m match) bool { return m.Score < client.WorthSuggesting }), err
}

// A suggester collects the findings of an import's first crashes.
type suggester struct{ crashes []importer.Receipt }

func (g *suggester) add(r importer.Receipt) {
	known := slices.ContainsFunc(g.crashes, func(c importer.Receipt) bool { return c.Finding == r.Finding })
	if !known && r.Finding != "" && len(g.crashes) < importer.MostQuestions {
		g.crashes = append(g.crashes, r)
	}
}

func (g *suggester) ask(s *session) (all []match) {
	for _, r := range g.crashes {
		found, err := s.suggestions(r.Finding, r.File+": "+r.Where)
		if all = append(all, found...); err != nil {
			break
		}
	}
	return all
}
