// Package sarif reads a SARIF 2.1.0 report and says what each result states.
//
// A result's subject and body depend on what it means, never on how the report
// spells it: a rule by id or by index, a message inline or from a template, a
// file by URI or by artifact index all give the same text. That is what lets two
// agents' imports meet in one finding.
package sarif

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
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

// A Result is one result of a report. With Skip or Err set, only Where is too.
type Result struct {
	Where   string // such as runs[0].results[3]
	Subject string // the tool, the rule and the first location
	Body    string // the resolved message
	Places  []Place
	Skip    Skip
	Err     error
}

// A Place is a location of a result that lies in a file.
type Place struct {
	URI    string // with the position, as in the subject
	SHA256 string // of the file, in hex, if the report gives it
}

// A Report is a parsed SARIF log.
type Report struct{ runs []run }

// Parse reads a whole report. Faults of single results do not fail it: Results
// reports them.
func Parse(data []byte) (*Report, error) {
	var parsed report
	err := json.Unmarshal(data, &parsed)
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
	for i, run := range *parsed.Runs {
		if strings.TrimSpace(run.Tool.Driver.Name) == "" {
			return nil, fmt.Errorf("runs[%d]: tool.driver.name is missing", i)
		}
		if len(run.ExternalPropertyFileReferences.Results) > 0 {
			return nil, fmt.Errorf("runs[%d]: results kept in external property files are not supported; merge them into the report", i)
		}
	}
	return &Report{runs: *parsed.Runs}, nil
}

// locate adds the line to an error from the JSON decoder.
func locate(err error, data []byte) error {
	line := func(offset int64) int { return 1 + bytes.Count(data[:max(offset-1, 0)], []byte("\n")) }
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: not valid JSON: %w", line(syntax.Offset), err)
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: SARIF does not allow a JSON %s as %q", line(mismatch.Offset), mismatch.Value, mismatch.Field)
	}
	return err
}

// Len returns the number of results in all runs.
func (r *Report) Len() int {
	n := 0
	for i := range r.runs {
		n += len(r.runs[i].Results)
	}
	return n
}

// Warnings names the runs whose tool says that it failed.
func (r *Report) Warnings() []string {
	var warnings []string
	for i := range r.runs {
		if r.runs[i].failed() {
			warnings = append(warnings, fmt.Sprintf("runs[%d]: the tool did not finish, so results may be missing", i))
		}
	}
	return warnings
}

func (r *run) failed() bool {
	for _, invocation := range r.Invocations {
		if invocation.ExecutionSuccessful != nil && !*invocation.ExecutionSuccessful {
			return true
		}
	}
	return r.Results == nil
}

// Results yields every result in order, with the given roots rewritten.
func (r *Report) Results(rebases []Rebase) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		for i := range r.runs {
			run := &r.runs[i]
			places := newLocator(run, rebases)
			for j := range run.Results {
				resolved, err := run.resolve(&run.Results[j], places)
				resolved.Where, resolved.Err = fmt.Sprintf("runs[%d].results[%d]", i, j), err
				if !yield(resolved) {
					return
				}
			}
		}
	}
}

func (r *run) resolve(res *result, places *locator) (Result, error) {
	if skip, err := res.skip(); skip != "" || err != nil {
		return Result{Skip: skip}, err
	}
	rule, err := r.ruleOf(res)
	if err != nil {
		return Result{}, err
	}
	body, err := res.Message.resolve(rule)
	if err != nil {
		return Result{}, err
	}
	first, files, err := places.describe(res.Locations)
	if err != nil {
		return Result{}, err
	}
	subject := strings.TrimSpace(r.Tool.Driver.Name)
	for _, part := range []string{rule.id, first} {
		if part != "" {
			subject += " " + part
		}
	}
	return Result{Subject: subject, Body: body, Places: files}, nil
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
