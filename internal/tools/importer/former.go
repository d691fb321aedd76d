package importer

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/importer/sarif"
)

// Runs are compared within a finding. So a report that the lab holds under a former subject is sent under that one, where it
// is a copy, or stays withdrawn. Under its present subject it would be a witness. A new report takes the present subject,
// since the former may stand for several bugs, and the import says how to join the two.

// Renamed is why a fault is skipped whose log an earlier release imported under another subject and another run.
const Renamed sarif.Skip = "imported_under_a_former_name"

// heldReports has what an import has read of each former finding.
type heldReports struct {
	// names has the digests of its runs and reports, and the hashes of its logs.
	names map[claim.FindingID]map[string]bool
	// told has the pairs of a present and a former finding that have been considered for a join.
	told map[[2]claim.FindingID]bool
}

// find fills in heldUnder for a round's items. It calls tell once for each finding that may be joined with a former one.
func (h *heldReports) find(ctx context.Context, node *client.Client, round []Item, tell func(string)) error {
	for i := range round {
		item := &round[i]
		if item.Request == nil || len(item.formerSubjects) == 0 {
			continue
		}
		item.heldUnder = map[string]string{}
		logHeld := false
		var others []claim.FindingID // which have other reports
		for run, subject := range item.eachFormerSubject {
			former := claim.FindingOf(claim.NormalSubject(subject), reported, "")
			held, err := h.in(ctx, node, former)
			switch {
			case err != nil:
				return err
			case held[claim.DigestOf(run).String()]:
				item.heldUnder[run] = cmp.Or(item.heldUnder[run], subject)
			case item.log != "" && held[item.log]:
				logHeld = true
			case len(held) > 0:
				others = append(others, former)
			}
		}
		for process, reports := range item.reports {
			for _, report := range reports {
				if subject := item.heldUnder[report]; subject != "" {
					item.heldUnder[process] = subject
				}
			}
		}
		if logHeld && len(item.heldUnder) == 0 {
			item.Request, item.Skip = nil, Renamed
		} else if err := h.suggest(ctx, node, item, others, tell); err != nil {
			return err
		}
	}
	return nil
}

// eachFormerSubject yields each run with each of its former subjects, newest first.
func (item *Item) eachFormerSubject(yield func(run, subject string) bool) {
	for run, subjects := range item.formerSubjects {
		for _, subject := range subjects {
			if !yield(run, subject) {
				return
			}
		}
	}
}

func (h *heldReports) in(ctx context.Context, node *client.Client, finding claim.FindingID) (map[string]bool, error) {
	if held, read := h.names[finding]; read {
		return held, nil
	}
	held := map[string]bool{}
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding.String(), Limit: client.MaxLimit}) {
		if client.StatusCode(err) == http.StatusNotFound {
			break
		} else if err != nil {
			return nil, err
		}
		held[claim.DigestOf(c.Run).String()], held[c.Report] = true, true
		for _, e := range c.Evidence {
			held[e.SHA256] = true
		}
	}
	if h.names == nil {
		h.names, h.told = map[claim.FindingID]map[string]bool{}, map[[2]claim.FindingID]bool{}
	}
	h.names[finding] = held
	return held, nil
}

// suggest says how to join an item's finding with each former one, unless they are joined already.
func (h *heldReports) suggest(ctx context.Context, node *client.Client, item *Item, formers []claim.FindingID, tell func(string)) error {
	present := findingsOf(item.observed)[0]
	for _, former := range formers {
		if h.told[[2]claim.FindingID{present, former}] {
			continue
		}
		h.told[[2]claim.FindingID{present, former}] = true
		ours, err := oldestOfGroup(ctx, node, present)
		theirs, theirErr := oldestOfGroup(ctx, node, former)
		if err := cmp.Or(err, theirErr); err != nil {
			return err
		}
		if ours != theirs {
			tell(fmt.Sprintf("%s: earlier releases put this in another finding. If that is the same bug: echomem same %s --as %s", item.Where, present, former))
		}
	}
	return nil
}

// oldestOfGroup returns an id that findings share if they are joined.
func oldestOfGroup(ctx context.Context, node *client.Client, finding claim.FindingID) (string, error) {
	switch f, err := node.FindingNumbers(ctx, finding.String()); {
	case err != nil && !isAbsent(err):
		return "", err
	case f.Group != nil:
		return f.Group.Oldest, nil
	}
	return finding.String(), nil
}
