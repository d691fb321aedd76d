package importer

import (
	"context"
	"encoding/json"
	"slices"

	"tallowreach.example/echomem/client"
)

// followHeldLeaks keeps the copy of a list of leaks from counting anew where an earlier release imported the original.
// That gave each report its own run, where a process now has one. So a process takes such a run, if its finding has it.
func (im *Import) followHeldLeaks(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if len(item.leaks) == 0 || item.Err != nil {
			continue
		}
		held, err := caughtUp(im, node, func(node *client.Client) (map[string]bool, error) { return heldRuns(ctx, node, item.observed) })
		if err != nil {
			return err
		}
		for n, run := range item.fileRuns {
			if at := slices.IndexFunc(item.leaks[run], func(report string) bool { return held[report] }); at >= 0 && !held[run] {
				item.fileRuns[n] = item.leaks[run][at]
			}
		}
		if !item.named {
			item.observed.Run = item.fileRuns[0]
			item.Request, item.Err = json.Marshal(item.observed)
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
