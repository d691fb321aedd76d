package importer

import (
	"context"
	"net/http"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// Runs are compared within a finding. So a report that the lab holds under a former subject is sent under that one, where it
// is a copy, or stays withdrawn. Under its present subject it would be a witness.

// heldReports has the digests of the runs and reports in each former finding that an import has read.
type heldReports map[claim.FindingID]map[string]bool

// find fills in heldUnder for a round's items.
func (h *heldReports) find(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if item.Request == nil || len(item.formerSubjects) == 0 {
			continue
		}
		item.heldUnder = map[string]string{}
		for run, subject := range item.formerSubjects {
			held, err := h.in(ctx, node, claim.FindingOf(claim.NormalSubject(subject), reported, ""))
			if err != nil {
				return err
			}
			if held[claim.DigestOf(run).String()] {
				item.heldUnder[run] = subject
			}
		}
	}
	return nil
}

func (h *heldReports) in(ctx context.Context, node *client.Client, finding claim.FindingID) (map[string]bool, error) {
	if held, read := (*h)[finding]; read {
		return held, nil
	}
	held := map[string]bool{}
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding.String(), Limit: client.MaxLimit}) {
		if err != nil && client.StatusCode(err) != http.StatusNotFound {
			return nil, err
		}
		held[claim.DigestOf(c.Run).String()], held[c.Report] = true, true
	}
	if *h == nil {
		*h = heldReports{}
	}
	(*h)[finding] = held
	return held, nil
}
