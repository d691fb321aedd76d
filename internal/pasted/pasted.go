// Package pasted reads ids and times as people and models hand them over: an id with
// spaces, quotes or brackets around it, in either case, or of the wrong sort, and a time as an
// age. The HTTP API takes only the canonical forms.
package pasted

import (
	"fmt"
	"strings"
	"unicode"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/terminal"
)

// A Sort says what an id names. The form of its text tells.
type Sort int

// The sorts of id.
const (
	Neither Sort = iota
	Claim
	Finding
)

// A SortError says that text is not the sort of id that was needed.
type SortError struct {
	Text string
	// Is is the other sort, or Neither.
	Is Sort
}

func (e *SortError) Error() string {
	switch e.Is {
	case Claim:
		return fmt.Sprintf("a finding's id is needed, and %s is a claim's", e.Text)
	case Finding:
		return fmt.Sprintf("a claim's id is needed, and %s is a finding's, or the half of a claim's after the dash", e.Text)
	}
	return fmt.Sprintf("%q is not a whole id: a claim's is 16 hex digits, a dash and 64 more, and a finding's is 64", terminal.Cut(e.Text, 100))
}

// ID returns the canonical form of a claim's or a finding's id.
func ID(text string) (string, Sort, error) {
	id := tidy(text)
	if _, err := claim.ParseID(id); err == nil {
		return id, Claim, nil
	}
	if _, err := claim.ParseFindingID(id); err == nil {
		return id, Finding, nil
	}
	return "", Neither, &SortError{text, Neither}
}

func tidy(text string) string {
	return strings.ToLower(strings.TrimFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) }))
}

// ShortID reads the start of a claim's id, as the page prints it: the clock and some of the
// hash. It also returns the lowest whole id that starts so.
func ShortID(text string) (start, lowest string, ok bool) {
	const clock, whole = len("0123456789abcdef-"), len("0123456789abcdef-") + 64
	start = tidy(text)
	lowest = start + strings.Repeat("0", max(whole-len(start), 0))
	_, err := claim.ParseID(lowest)
	return start, lowest, err == nil && len(start) > clock && len(start) < whole
}

// FindingID returns the canonical form of text, which must be a finding's id.
func FindingID(text string) (string, error) {
	id, sort, err := ID(text)
	if sort == Claim {
		return "", &SortError{id, sort}
	}
	return id, err
}

// ClaimIDs returns the canonical forms of texts, which must all be claims' ids.
func ClaimIDs(texts ...string) ([]string, error) {
	var ids []string
	for _, text := range texts {
		id, sort, err := ID(text)
		if err != nil {
			return nil, err
		}
		if sort != Claim {
			return nil, &SortError{id, sort}
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// IDs returns the canonical form of each text, which must be the id of a claim or of a finding.
func IDs(texts ...string) ([]string, error) {
	var ids []string
	for _, text := range texts {
		id, _, err := ID(text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
