package main

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func timeText(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.UTC().Format(time.RFC3339)
}

// lengthText writes 24h where Go writes 24h0m0s.
func lengthText(length time.Duration) string {
	if day := 24 * time.Hour; length > day && length%day == 0 {
		return strconv.Itoa(int(length/day)) + "d"
	}
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(length.String())
}

func confidenceText(confidence *float64) string {
	if confidence == nil {
		return ""
	}
	return strconv.FormatFloat(*confidence, 'f', -1, 64)
}

const hashMark = "sha256:"

func evidenceText(list ...client.Evidence) []string {
	var texts []string
	for _, e := range list {
		e = e.WithoutBytes()
		switch {
		case e.SHA256 == "":
			texts = append(texts, e.URI)
		case e.URI == "":
			texts = append(texts, hashMark+e.SHA256)
		default:
			texts = append(texts, e.URI+","+hashMark+e.SHA256)
		}
	}
	return texts
}

// parseEvidence reads what evidenceText writes.
func parseEvidence(text string) client.Evidence {
	if hash, ok := strings.CutPrefix(text, hashMark); ok {
		return client.Evidence{SHA256: hash}
	}
	uri, hash, _ := strings.Cut(text, ","+hashMark)
	return client.Evidence{URI: uri, SHA256: hash}
}

// cellWidth is the most characters of a verdict or a body that a table shows.
const cellWidth = 48

// verdictCell is the verdict or, in quotes, the start of the body that stands for one.
func verdictCell(f client.Finding) string {
	switch {
	case f.Verdict != "":
		return terminal.Cut(f.Verdict, cellWidth)
	case f.SameAs != "":
		return terminal.Cut("same as "+f.SameAs, cellWidth) + marks(mark(f.Holds, "holds"))
	case f.Withheld:
		return withheldText
	}
	return `"` + terminal.Cut(strings.Join(strings.Fields(f.Body), " "), cellWidth-2) + `"`
}

const withheldText = "(withheld)"

// mark returns text if it applies, for marks or for a table's field.
func mark(applies bool, text string) string {
	if applies {
		return text
	}
	return ""
}

// marks returns the texts that are not empty, in brackets after a space.
func marks(texts ...string) string {
	if texts = slices.DeleteFunc(texts, func(text string) bool { return text == "" }); len(texts) == 0 {
		return ""
	}
	return " (" + strings.Join(texts, "; ") + ")"
}

// findingColumns chooses the columns that a table of findings has beyond the usual.
type findingColumns struct{ wide, open, copies, withdrawn, methods, joined, byGroup, ids bool }

func (c findingColumns) row(usual, wide []any, open, copies, withdrawn, joined, methods, id any) []any {
	if c.methods {
		usual = slices.Insert(usual, 3, methods)
	}
	if c.wide {
		usual = slices.Insert(usual, 3, wide...)
	}
	if c.withdrawn {
		usual = slices.Insert(usual, 2, withdrawn)
	}
	if c.copies {
		usual = slices.Insert(usual, 1, copies)
	}
	if c.open {
		usual = slices.Insert(usual, 1, open)
	}
	if c.joined {
		usual = slices.Insert(usual, 1, joined)
	}
	if c.ids {
		usual = append(usual, id)
	}
	return usual
}

func openCell(f client.Finding) string {
	if f.ResolvedBy != "" && f.OpenCount == 0 {
		return "resolved"
	}
	return strconv.Itoa(f.OpenCount)
}

func withdrawnCell(f client.Finding) string {
	if f.CitedUnchecked {
		return "?"
	}
	return strconv.Itoa(f.CitedWithdrawn)
}

func findingsTable(findings []client.Finding, columns findingColumns) *terminal.Table {
	table := new(terminal.Table)
	columns.open = columns.open || slices.ContainsFunc(findings, func(f client.Finding) bool {
		return f.Joined().ResolvedBy != ""
	})
	columns.copies = slices.ContainsFunc(findings, func(f client.Finding) bool { return f.Copies > 0 })
	columns.withdrawn = slices.ContainsFunc(findings, func(f client.Finding) bool { return f.Grounds() != "" })
	columns.joined = columns.byGroup || slices.ContainsFunc(findings, func(f client.Finding) bool { return f.Group != nil })
	columns.methods = slices.ContainsFunc(findings, func(f client.Finding) bool { return f.Methods > 0 })
	table.Row(columns.row([]any{"COUNT", "CITED", "MESSAGES", "VERDICT", "SUBJECT"}, []any{"NODES", "FIRST", "LAST"}, "OPEN", "COPIES", "WITHDRAWN", "JOINED", "METHODS", "FINDING")...)
	for _, f := range findings {
		open := openCell(f)
		if bug := f.Joined(); columns.byGroup || bug.OpenCount < f.OpenCount { // as another member's resolve covers it
			open = openCell(bug)
		}
		table.Row(columns.row([]any{f.Count, f.Cited, f.Claims, verdictCell(f), f.Subject}, []any{f.Nodes, timeText(f.FirstAt), timeText(f.LastAt)}, open, f.Copies, withdrawnCell(f), f.JoinedCount, f.Methods, f.ID)...)
	}
	return table
}

func (s *session) printStatement(f client.Finding) {
	var table terminal.Table
	table.Field("subject", f.Subject)
	table.Field("same as", f.SameAs)
	table.Field("verdict", f.Verdict)
	table.Field("finding", f.ID)
	table.Field("resolved", f.Resolution())
	table.Field("joined", f.Joining())
	table.Field("body", mark(f.Withheld, withheldText))
	table.Print(s.out)
	if f.Verdict == "" {
		terminal.Quote(s.out, "  ", f.Body)
	}
}
