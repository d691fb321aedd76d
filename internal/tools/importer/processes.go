package importer

import (
	"context"

	"tallowreach.example/echomem/client"
)

// A report has a run of its own, which is all that earlier releases gave, and may show its process's. If that may have made
// other reports, the claim has the process as its run and the report as its key, so that it is a copy if either is used.

// processLevel is the feature level from which a claim can have both names.
const processLevel = 3

// tieProcesses settles those names for each fault of a round.
func (im *Import) tieProcesses(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if len(item.reports) == 0 {
			continue
		}
		if im.level == 0 {
			status, err := node.Status(ctx)
			if err != nil {
				return err
			}
			im.level = status.FeatureLevel
		}
		if im.level < processLevel {
			item.forgetProcesses()
		}
	}
	return nil
}

// forgetProcesses leaves each report its own run alone.
func (item *Item) forgetProcesses() {
	var runs []string
	for _, run := range item.fileRuns {
		if reports := item.reports[run]; reports != nil {
			runs = append(runs, reports...)
		} else {
			runs = append(runs, run)
		}
	}
	item.fileRuns, item.reports = runs, nil
}
