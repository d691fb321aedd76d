package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/sarif"
)

// Withdrawn is why a result or line is skipped whose claim the agent has retracted, or the authority voided.
const Withdrawn sarif.Skip = "withdrawn"

// appendRequests appends what is sent for an item, with its date unless it has a time. A result or fault is
// observed once for each of its reports, all at one time, so that no other agent's claim comes between them.
//
// The run is the key too, since a file that is imported again says nothing new.
func (item *Item) appendRequests(requests []json.RawMessage) ([]json.RawMessage, error) {
	switch {
	case item.Request == nil:
		return requests, nil
	case item.observed == nil:
		return append(requests, client.PinJSONAt(item.Request, item.date.UTC())), nil
	}
	request := *item.observed
	if request.At.IsZero() {
		request.DefaultAt = item.date.UTC()
	}
	for request.Run, request.Report = range item.labels {
		request.Key = request.Run
		text, err := json.Marshal(request)
		if err != nil {
			return requests, err
		}
		requests = append(requests, text)
	}
	return requests, nil
}

// labels yields the run and the report of each of a result's or fault's claims. The run is the user's name, or else the file's own.
func (item *Item) labels(yield func(run, report string) bool) {
	for _, run := range item.fileRuns {
		reports := item.aliases[run]
		if item.named {
			run, reports = item.observed.Run, slices.Concat([]string{run}, reports)
		} else if reports == nil {
			reports = []string{""}
		}
		for _, report := range reports {
			if !yield(run, report) {
				return
			}
		}
	}
}

// conclude takes the results of an item's requests. Its claim is the first that stands, and is stored only if all are.
func (item *Item) conclude(results []client.Result) {
	var merged *client.Claim
	for _, result := range results {
		c := result.Claim
		switch {
		case result.Error != nil:
			item.Err = errors.New(result.Error.Detail)
			return
		case c.Status != client.Stored && c.Status != client.Local && c.Status != client.Pending:
			item.Err = fmt.Errorf("the node answered %q", c.Status)
			return
		case item.repeats(c):
		case merged == nil:
			merged = &c
		default:
			if merged.Status != client.Stored {
				c.Status = merged.Status
			}
			if fails(*merged) && !fails(c) {
				merged = &c
			}
			merged.Status = c.Status
		}
	}
	if item.claim = merged; merged == nil {
		item.Skip = Withdrawn
	}
}

// repeats reports whether the node has answered one of the item's requests with an earlier claim, which is withdrawn.
func (item *Item) repeats(c client.Claim) bool {
	at := item.date
	if item.observed != nil && !item.observed.At.IsZero() {
		at = item.observed.At
	}
	return (item.observed != nil || item.keyed) && c.Retracted && !c.At.Equal(at.Truncate(time.Microsecond))
}

func fails(c client.Claim) bool { return c.Stands != nil && !*c.Stands }

// findingsOf returns a request's finding, and then any of its subject's former spelling, which the node would join.
func findingsOf(request *client.Request) []claim.FindingID {
	verdict := claim.NormalVerdict(request.Verdict)
	findings := []claim.FindingID{claim.FindingOf(claim.NormalSubject(request.Subject), verdict, request.Body)}
	if former := claim.FormerSpelling(request.Subject); former != "" {
		findings = append(findings, claim.FindingOf(former, verdict, request.Body))
	}
	return findings
}
