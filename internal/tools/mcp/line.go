package mcp

import (
	"fmt"
	"strings"

	"tallowreach.example/echomem/internal/terminal"
)

// A search that gives more findings than mostInFull gives a line for each.
const mostInFull = 3

// lineText is how much a line shows of a statement without a verdict.
const lineText = 160

// A line is a part of a found, under the same names. It leaves out each number that says no more than count does.
type line struct {
	Count         int         `json:"count"`
	OpenCount     int         `json:"open_count"`
	JoinedCount   *int        `json:"joined_count,omitempty"`
	JoinedOpen    *int        `json:"joined_open_count,omitempty"`
	Nodes         *int        `json:"nodes,omitempty"`
	OwnEvidence   *int        `json:"own_evidence,omitempty"`
	Messages      *int        `json:"messages,omitempty"`
	Methods       int         `json:"methods,omitzero"`
	Copies        int         `json:"copies,omitzero"`
	Withdrawn     int         `json:"cited_withdrawn,omitzero"`
	ResolvedBy    string      `json:"resolved_by,omitempty"`
	Holds         *bool       `json:"holds,omitempty"`
	Withheld      bool        `json:"withheld,omitzero"`
	OtherVerdicts []lineRival `json:"other_verdicts,omitempty"`
	MoreVerdicts  bool        `json:"more_verdicts,omitzero"`
	Finding       string      `json:"finding"`
	Untrusted     statement   `json:"untrusted"`
	Claims        []lineClaim `json:"claims"`
}

type lineRival struct {
	Count     int       `json:"count"`
	Untrusted statement `json:"untrusted"`
}

// A lineClaim is one to relay, or derive from.
type lineClaim struct {
	ID        string `json:"id"`
	Retracted bool   `json:"retracted,omitzero"`
	Revoked   bool   `json:"revoked,omitzero"`
}

// unless returns a number, or nil if it is the one that a reader would assume.
func unless(assumed, n int) *int {
	if n == assumed {
		return nil
	}
	return &n
}

func (f found) line() line {
	l := line{
		Count: f.Count, OpenCount: f.OpenCount, JoinedCount: unless(f.Count, f.JoinedCount), JoinedOpen: unless(f.OpenCount, f.JoinedOpen),
		Nodes: unless(f.Count, f.Nodes), OwnEvidence: unless(f.Count, f.OwnEvidence), Messages: unless(f.Count, f.Messages),
		Copies: f.Copies, Withdrawn: f.Withdrawn, ResolvedBy: f.ResolvedBy, Holds: f.Holds, Withheld: f.Withheld, MoreVerdicts: f.MoreVerdicts,
		Finding: f.Finding, Untrusted: f.Untrusted,
	}
	if f.Count > 1 {
		l.Methods = f.Methods
	}
	l.Untrusted.Body = terminal.Cut(l.Untrusted.Body, lineText)
	for _, r := range f.OtherVerdicts {
		r.Untrusted.Body = terminal.Cut(r.Untrusted.Body, lineText)
		l.OtherVerdicts = append(l.OtherVerdicts, lineRival{r.Count, r.Untrusted})
	}
	l.Claims = showFirst(f.Claims, 1, func(c shownClaim) lineClaim { return lineClaim{c.ID, c.Retracted, c.Revoked} })
	return l
}

func headlineOfLines(findings []found) string {
	counts := showFirst(findings, len(findings), func(f found) string { return fmt.Sprint(f.Count) })
	return fmt.Sprintf("Count %s: the independent observers of %d findings. Use explain for bodies, evidence and times.", strings.Join(counts, ", "), len(findings))
}
