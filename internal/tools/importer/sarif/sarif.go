// Package sarif reads a SARIF 2.1.0 report and says what each result states.
//
// A result's subject depends on which bug it is, never on how the report spells
// it or where the scan ran: its project, tool, rule and place each have one
// spelling. That is what lets two agents' scans meet in one finding.
//
// A tool's name is in lower case, with no version: "GNU C17" is gcc. A path's root is the first
// that applies of --rebase (the longest match), --root, the repository's mappedTo, the report's
// base (such as SRCROOT) and an image's /. A --rebase that matches nothing is an error.
//
// After the path comes a stable fingerprint, or else a position, or else a logical location. If
// results of one report would still share a subject, each gains what differs among them, so that
// one bug never takes another's count. A position then comes with a hash of all of theirs, so those
// findings start afresh when any of them moves. Results that differ only in their message are one
// finding.
//
// A run is named by its automationDetails.guid, or else by a hash of the tool's name, the times of
// its invocations, and each result's rule, message and locations. The order of results and what a
// CI adds, such as categories, provenance and fingerprints, do not change it.
//
// A body is the result's message with its arguments filled in, or else its rule's description. Any
// part of an address may be a secret, so a word with one of / \ @ ? # & ; % is masked, unless it is
// the result's own rule or path, or has a form such as &buf or lodash@4.17.20.
package sarif

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Version is the only version of SARIF that Parse accepts.
const Version = "2.1.0"

// Skip is the reason why a result states no present problem.
type Skip string

// The reasons to skip a result.
const (
	Absent        Skip = "absent"
	Passing       Skip = "passing"
	NotApplicable Skip = "not_applicable"
	Suppressed    Skip = "suppressed"
)

// A Report is a parsed SARIF log.
type Report struct {
	runs []run
	size int
}

// Parse reads a whole report. Faults of single results do not fail it: Results
// reports them. The Report keeps data.
func Parse(data []byte) (*Report, error) {
	var parsed report
	err := json.Unmarshal(data, &parsed, within(len(data)))
	if errors.Is(err, errDense) {
		return nil, errDense
	}
	if err != nil { // which may be only because the report has another version, given later
		_ = json.Unmarshal(data, &parsed.versioned, lenient)
	}
	switch {
	case parsed.Version != "" && parsed.Version != Version:
		return nil, fmt.Errorf("SARIF version %q is not supported, only %s", parsed.Version, Version)
	case err != nil:
		return nil, locate(err, data)
	case parsed.Version == "":
		return nil, errors.New(`not a SARIF report: it has no "version"`)
	case parsed.Runs == nil:
		return nil, errors.New(`the report has no "runs", which means that its tool failed to start`)
	}
	for i := range parsed.Runs {
		run := &parsed.Runs[i]
		run.report = data
		if strings.TrimSpace(run.Tool.Driver.Name) == "" {
			return nil, fmt.Errorf("runs[%d]: tool.driver.name is missing", i)
		}
		if len(run.ExternalPropertyFileReferences.Results) > 0 {
			return nil, fmt.Errorf("runs[%d]: results kept in external property files are not supported; merge them into the report", i)
		}
	}
	return &Report{runs: parsed.Runs, size: len(data)}, nil
}

// locate words an error from the JSON decoder, with its line.
func locate(err error, data []byte) error {
	line := func(offset int64) int { return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")) }
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("line %d: not valid JSON: %w", line(syntax.ByteOffset), syntax.Err)
	}
	if mismatch, ok := errors.AsType[*json.SemanticError](err); ok {
		if errors.Is(err, errRepeated) {
			return fmt.Errorf("line %d: %q %w", line(mismatch.ByteOffset), mismatch.JSONPointer, errRepeated)
		}
		return fmt.Errorf("line %d: SARIF does not allow this value at %q", line(mismatch.ByteOffset), mismatch.JSONPointer)
	}
	return err
}

func (r *run) failed() bool {
	for _, invocation := range r.Invocations {
		if fmt.Sprint(invocation.ExecutionSuccessful) == "false" {
			return true
		}
	}
	return r.Results == nil
}

// skip says why the result is no observation, if it is none. A suppression that
// is rejected or still under review does not suppress.
func (r *result) skip() (Skip, error) {
	switch r.BaselineState {
	case "absent":
		return Absent, nil
	case "", "new", "unchanged", "updated":
	default:
		return "", fmt.Errorf("unknown baselineState %q", r.BaselineState)
	}
	switch r.Kind {
	case "pass":
		return Passing, nil
	case "notApplicable":
		return NotApplicable, nil
	case "", "fail", "open", "review", "informational":
	default:
		return "", fmt.Errorf("unknown kind %q", r.Kind)
	}
	for _, suppression := range r.Suppressions {
		switch suppression.Status {
		case "", "accepted":
			return Suppressed, nil
		case "underReview", "rejected":
		default:
			return "", fmt.Errorf("unknown suppression status %q", suppression.Status)
		}
	}
	return "", nil
}
