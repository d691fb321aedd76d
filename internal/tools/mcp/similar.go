package mcp

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
	"tallowreach.example/echomem/internal/tools/importer"
)

const similarDescription = `List findings like a crash log, words or an id. Publishes nothing. A score of 0.7 is likely the same bug.`

type similarInput struct {
	File    string `json:"file,omitempty"`
	Text    string `json:"text,omitempty"`
	ID      string `json:"id,omitempty"`
	Project string `json:"project,omitempty"`
	staleInput
}

type similarAnswer struct {
	Matches []match `json:"matches"`
	Lab     lab     `json:"lab"`

	faults int
}

type match struct {
	Finding   string  `json:"finding"`
	Score     float64 `json:"score"`
	Count     int     `json:"count"`
	OpenCount int     `json:"open_count"`
	Untrusted struct {
		Subject string `json:"subject"`
		Verdict string `json:"verdict,omitempty"`
		Why     string `json:"why"`
	} `json:"untrusted"`
}

func (s *server) similar(ctx context.Context, in similarInput) (out similarAnswer, err error) {
	r, err := s.read(ctx, in.staleInput)
	if err != nil {
		return out, err
	}
	var found client.Matches
	var questions []client.Example
	switch {
	case in.ID != "" && in.File+in.Text == "":
		if in.ID, _, err = pasted.ID(in.ID); err == nil {
			found, err = r.SimilarTo(ctx, in.ID, 0)
		}
	case in.ID == "" && (in.File == "") != (in.Text == ""):
		if questions, err = s.questions(in); err == nil {
			found, err = r.Similar(ctx, questions[0], 0)
		}
	default:
		err = errors.New("give one of file, text and id")
	}
	r.note(found.View)
	return fit(brief, func(x extent) similarAnswer {
		return similarAnswer{showFirst(found.Matches, len(found.Matches), func(m client.Match) match {
			shown := match{Finding: m.ID, Score: math.Floor(m.Score*100) / 100, Count: m.JoinedCount, OpenCount: m.JoinedOpenCount}
			shown.Untrusted.Subject, shown.Untrusted.Verdict, shown.Untrusted.Why = terminal.Cut(m.Subject, x.name), terminal.Cut(m.Verdict, x.name), terminal.Cut(m.Why, x.name)
			return shown
		}), r.lab(), len(questions)}
	}), err
}

func (s *server) questions(in similarInput) (questions []client.Example, err error) {
	options := importer.Options{Project: in.Project}
	if options.Shared, err = s.files.projectOptions(""); err != nil {
		return nil, err
	}
	var text io.Reader = strings.NewReader(in.Text)
	if in.File != "" {
		file, err := s.files.file(in.File)
		if err != nil {
			return nil, fmt.Errorf("file: %w", err)
		}
		defer func() { _ = file.Close() }()
		text = file
	}
	questions, _, err = importer.Questions(text, options)
	return questions, err
}

func (a similarAnswer) headline() string {
	text := "No finding is like it."
	if len(a.Matches) > 0 {
		text = fmt.Sprintf("%s like it; the best scores %.2f.", terminal.Plural(len(a.Matches), "finding"), a.Matches[0].Score)
	}
	if a.faults > 1 {
		text += " Only the log's first fault was compared."
	}
	return text + a.Lab.warning()
}
