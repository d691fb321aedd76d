package mcp

import (
	"context"
	"errors"
	"fmt"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

const sameDescription = `Say that two findings are about one bug, such as one missing check that was reached through two callers. Do so only if you have compared them yourself: explain lists candidates under alike.
The link holds once agents on two machines, or one curator, have said so. The two subjects' findings then share a joined_count, and the bug is escalated once. To undo it, retract the claim.`

type sameInput struct {
	Finding string `json:"finding" jsonschema:"The id of one finding, or of any claim in it."`
	As      string `json:"as" jsonschema:"The id of the other, likewise."`
	Body    string `json:"body,omitempty" jsonschema:"Why they are one bug."`
}

func (s *server) same(ctx context.Context, in sameInput) (publishAnswer, error) {
	subject, err := s.subjectOf(ctx, "finding", in.Finding)
	if err != nil {
		return publishAnswer{}, err
	}
	other, err := s.subjectOf(ctx, "as", in.As)
	if err != nil {
		return publishAnswer{}, err
	} else if other == subject {
		return publishAnswer{}, errors.New("as: has the same subject as finding, so there is nothing to join")
	}
	return s.publishOnce(ctx, client.Same(subject, other, in.Body))
}

func (s *server) subjectOf(ctx context.Context, field, text string) (string, error) {
	if text == "" {
		return "", fmt.Errorf("%s: must be the id of a finding or a claim", field)
	}
	var f client.FindingDetail
	id, err := s.findingID(ctx, text)
	if err == nil {
		f, err = s.node.With(client.Stale()).FindingNumbers(ctx, id)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", field, err)
	} else if f.SameAs != "" {
		return "", fmt.Errorf("%s: is a link; give a finding of one of its subjects", field)
	}
	return f.Subject, nil
}

// grouping is the part of an explanation that is about links.
type grouping struct {
	Members       []rival     `json:"members,omitempty" jsonschema:"The findings that are joined as one bug, oldest first."`
	JoinedRivals  []rival     `json:"joined_rivals,omitempty" jsonschema:"Other verdicts on the subjects that it is joined with."`
	Links         []shownLink `json:"links,omitempty" jsonschema:"Who says which subjects are one bug."`
	GroupTooLarge bool        `json:"group_too_large,omitempty" jsonschema:"Links connect more than 256 subjects, so none is joined."`
	Alike         []rival     `json:"alike,omitempty" jsonschema:"Findings that differ only in a line or a caller, and are not joined. They may be other bugs."`
}

type shownLink struct {
	Finding   string    `json:"finding"`
	Holds     bool      `json:"holds"`
	By        []string  `json:"by" jsonschema:"Some agents that say so. Explain its finding to read why."`
	Untrusted statement `json:"untrusted"`
}

func (x extent) other(f client.Finding) rival {
	return rival{f.Count, f.ID, x.cut(statement{Subject: f.Subject, Verdict: f.Verdict})}
}

func groupingOf(e client.Explanation, w *window, x extent) grouping {
	return grouping{
		Members: showFirst(within(w, e.Members, idOf), w.size, x.other), Alike: showFirst(within(w, e.Alike, idOf), w.size, x.other), GroupTooLarge: e.GroupTooLarge,
		JoinedRivals: showFirst(within(w, e.JoinedRivals, idOf), w.size, x.other),
		Links: showFirst(within(w, e.Links, func(l client.Link) string { return l.ID }), w.size, func(l client.Link) shownLink {
			by := showFirst(l.By, len(l.By), func(j client.Joiner) string { return j.Origin })
			return shownLink{l.ID, l.Holds, by, x.cut(statement{Subject: terminal.Cut(l.Subject, brief.text), SameAs: terminal.Cut(l.SameAs, brief.text)})}
		}),
	}
}
