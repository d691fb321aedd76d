package importer

import (
	"context"
	"slices"

	"tallowreach.example/echomem/client"
)

// A report has a run of its own, and may show its process's. A claim that has both makes them one act, unless its run is
// new and its report is not. So the run is the process's if that may have made other reports, and else the report's.

// oneClaimLevel is the feature level from which a report takes no second claim.
const oneClaimLevel = 3

// tieProcesses settles those names for each fault of a round.
func (im *Import) tieProcesses(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		if round[i].Err != nil {
			continue
		}
		if err := im.followHeldReports(ctx, node, &round[i]); err != nil {
			return err
		}
		if err := im.tieEnded(ctx, node, &round[i]); err != nil {
			return err
		}
	}
	return nil
}

// followHeldReports puts a report's run in the place of its process's, if only that is in the finding. An earlier release gave no other.
func (im *Import) followHeldReports(ctx context.Context, node *client.Client, item *Item) error {
	if len(item.aliases) == 0 || item.named {
		return nil
	}
	held, err := caughtUp(im, node, func(node *client.Client) (map[string]bool, error) { return heldRuns(ctx, node, item.observed) })
	for n, process := range item.fileRuns {
		names := item.aliases[process]
		if at := slices.IndexFunc(names, func(report string) bool { return held[report] }); at >= 0 && !held[process] {
			item.fileRuns[n], names[at] = names[at], process
			item.aliases[item.fileRuns[n]] = names
		}
	}
	return err
}

// tieEnded names the processes that a fault ended, so that a copy which lacks the end is known before any node holds both.
func (im *Import) tieEnded(ctx context.Context, node *client.Client, item *Item) error {
	if len(item.ended) > 0 && im.level == 0 {
		status, err := node.Status(ctx)
		if err != nil {
			return err
		}
		im.level = status.FeatureLevel
	}
	if im.level >= oneClaimLevel {
		for report, process := range item.ended {
			item.aliases[report] = []string{process}
		}
	}
	return nil
}

// heldRuns returns the runs of the claims in a request's finding.
func heldRuns(ctx context.Context, node *client.Client, request *client.Request) (map[string]bool, error) {
	held := map[string]bool{}
	for _, finding := range findingsOf(request) {
		for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding.String(), Limit: client.MaxLimit}) {
			if err != nil {
				return nil, err
			}
			held[c.Run] = true
		}
	}
	return held, nil
}

// caughtUp waits for a node that is catching up, once in an import, and then reads what it holds.
func caughtUp[T any](im *Import, node *client.Client, read func(*client.Client) (T, error)) (T, error) {
	if !im.waited {
		if answer, err := read(node); !client.IsCatchingUp(err) {
			return answer, err
		}
		im.waited = true
	}
	return read(node.With(client.Stale()))
}
