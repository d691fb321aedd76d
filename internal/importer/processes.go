package importer

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/sanitizer"
)

// processesOf returns the runs of each process that reported a fault more than once.
func processesOf(fault sanitizer.Fault) (processes [][]string) {
	byName := map[string][]string{}
	for run, name := range fault.Process {
		byName[name] = append(byName[name], fmt.Sprintf("sha256:%x", run))
	}
	for _, runs := range byName {
		if len(runs) > 1 {
			processes = append(processes, runs)
		}
	}
	return processes
}

// dropOthersRepeats keeps one process from counting twice. If another agent was first with any of
// its reports of a fault, the item keeps only the runs that this agent has, which are copies.
func (im *Import) dropOthersRepeats(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if len(item.processes) == 0 || item.observed == nil || item.Err != nil || item.named {
			continue
		}
		if err := learnAgent(ctx, node.With(client.Stale()), &im.agent); err != nil {
			return err
		}
		firsts, err := caughtUp(im, node, func(node *client.Client) (map[string]client.Claim, error) { return firstClaims(ctx, node, item) })
		if err != nil {
			return err
		}
		for _, runs := range item.processes {
			var first client.Claim
			for _, run := range runs {
				if c, held := firsts[run]; held && (first.ID == "" || c.ID < first.ID) {
					first = c
				}
			}
			if first.ID != "" && first.Agent != im.agent {
				item.fileRuns = slices.DeleteFunc(item.fileRuns, func(run string) bool { return firsts[run].Agent != first.Agent && slices.Contains(runs, run) })
			}
		}
		item.observed.Run = item.fileRuns[0]
		item.Request, item.Err = json.Marshal(item.observed)
	}
	return nil
}

// firstClaims returns the earliest observation under each of an item's runs, of those that are not withdrawn.
func firstClaims(ctx context.Context, node *client.Client, item *Item) (map[string]client.Claim, error) {
	finding := claim.FindingOf(claim.NormalSubject(item.observed.Subject), item.observed.Verdict, item.observed.Body)
	firsts := map[string]client.Claim{}
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding.String(), Limit: client.MaxLimit}) {
		if err != nil {
			return nil, err
		}
		if c.Kind != client.Observe || c.Retracted || c.Revoked || !slices.Contains(item.fileRuns, c.Run) {
			continue
		}
		if first, held := firsts[c.Run]; !held || c.ID < first.ID {
			firsts[c.Run] = c
		}
	}
	return firsts, nil
}
