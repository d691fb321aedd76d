package importer

import (
	"context"
	"encoding/json"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/sarif"
)

// Withdrawn is why a result or line is skipped whose claim the agent has retracted, or the authority voided.
const Withdrawn sarif.Skip = "withdrawn"

// fewItems is the most items of a file whose findings are looked up one by one. For more, all the agent's claims are read once.
const fewItems = 1000

type findingRun struct {
	finding claim.FindingID
	run     string
}

// withdrawals knows the runs under which the importing agent's observations were withdrawn. To the
// node, a later observation is the agent's new word. A file that is imported again says nothing new.
type withdrawals struct {
	node  *client.Client // takes stale answers, since a node that is catching up takes publishes
	agent *string
	many  bool // the file has more than fewItems
	whole bool // runs covers every finding
	runs  map[findingRun]bool
	lines int // how many have needed a look-up, since a file of lines has no total
	// listed has the findings that were looked up for this round.
	listed map[claim.FindingID]bool
}

// skip takes withdrawn runs from the items of a round, and skips each item that has no other.
func (w *withdrawals) skip(ctx context.Context, round []Item) error {
	w.listed = map[claim.FindingID]bool{}
	for i := range round {
		item := &round[i]
		if item.observed == nil || item.Err != nil {
			continue
		}
		request := item.observed
		findings := findingsOf(request)
		for _, finding := range findings {
			if err := w.learn(ctx, finding); err != nil {
				return err
			}
		}
		withdrawn := func(run string) bool { return w.runs[findingRun{findings[0], run}] }
		if !item.named {
			item.fileRuns = slices.DeleteFunc(item.fileRuns, withdrawn)
		}
		switch {
		case !withdrawn(request.Run):
		case item.named || len(item.fileRuns) == 0:
			item.Request, item.Skip = nil, Withdrawn
		default:
			request.Run = item.fileRuns[0]
			item.Request, item.Err = json.Marshal(request)
		}
	}
	return nil
}

// findingsOf returns a request's finding, and then any of its subject's former spelling, which the node would join.
func findingsOf(request *client.Request) []claim.FindingID {
	verdict := claim.NormalVerdict(request.Verdict)
	findings := []claim.FindingID{claim.FindingOf(claim.NormalSubject(request.Subject), verdict, request.Body)}
	if former := claim.FormerSpelling(request.Subject); former != "" {
		findings = append(findings, claim.FindingOf(former, verdict, request.Body))
	}
	return findings
}

func (w *withdrawals) learn(ctx context.Context, finding claim.FindingID) error {
	if w.whole || w.listed[finding] {
		return nil
	}
	w.listed[finding] = true
	if *w.agent == "" {
		status, err := w.node.Status(ctx)
		if err != nil {
			return err
		}
		*w.agent = status.Agent
	}
	query := client.ClaimQuery{Agent: *w.agent, Limit: 1000}
	if w.whole = w.many; !w.whole {
		query.Finding = finding.String()
	}
	for c, err := range w.node.AllClaims(ctx, query) {
		if err != nil {
			return err
		}
		if c.Kind == client.Observe && c.Retracted && c.Run != "" {
			if own, err := claim.ParseFindingID(c.Finding); err == nil { // which a line may name, in whatever spelling
				w.runs[findingRun{own, c.Run}] = true
			}
			w.runs[findingRun{claim.FindingOf(claim.NormalSubject(c.Subject), c.Verdict, c.Body), c.Run}] = true
		}
	}
	return nil
}
