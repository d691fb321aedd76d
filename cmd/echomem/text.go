package main

import (
	"strconv"
	"strings"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339) }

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
func verdictCell(verdict, body string) string {
	if verdict != "" {
		return terminal.Cut(verdict, cellWidth)
	}
	return `"` + terminal.Cut(strings.Join(strings.Fields(body), " "), cellWidth-2) + `"`
}

func findingsTable(findings []client.Finding, ids bool) *terminal.Table {
	columns := []any{"COUNT", "CITED", "MESSAGES", "VERDICT", "SUBJECT"}
	if ids {
		columns = append(columns, "FINDING")
	}
	table := new(terminal.Table)
	table.Row(columns...)
	for _, f := range findings {
		table.Row([]any{f.Count, f.Cited, f.Claims, verdictCell(f.Verdict, f.Body), f.Subject, f.ID}[:len(columns)]...)
	}
	return table
}

func (s *session) printStatement(f client.Finding) {
	var table terminal.Table
	table.Field("subject", f.Subject)
	table.Field("verdict", f.Verdict)
	table.Field("finding", f.ID)
	table.Print(s.out)
	if f.Verdict == "" {
		terminal.Quote(s.out, "  ", f.Body)
	}
}
