package importer

import (
	"cmp"
	"context"
	"strings"

	"tallowreach.example/echomem/client"
)

// Release 0.5.0 left a fuzzer's seed and input out of a run, and published only a fault's first 256 reports. A log that it
// imported would now have further runs, and so count anew. Such a log is known by its hash, and is sent as its first report alone.

const unseededReports = 256

// recallUnseeded finds the faults of a round that such an import has published.
func (im *Import) recallUnseeded(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if item.Request == nil || !item.testifies || len(item.executions) == 0 && item.reportCount() <= unseededReports {
			continue
		}
		if err := im.keyer.awaitRefill(ctx, node, always); err != nil {
			return err
		}
		held, err := item.isHeldUnseeded(ctx, node)
		if err != nil {
			return err
		} else if !held {
			continue
		}
		run := item.fileRuns[0]
		item.fileRuns, item.executions = item.fileRuns[:1], nil
		if reports := item.reports[run]; reports != nil {
			item.reports[run] = reports[:1]
		}
	}
	return nil
}

func (item *Item) reportCount() (count int) {
	for _, run := range item.fileRuns {
		count += max(1, len(item.reports[run]))
	}
	return count
}

// isHeldUnseeded looks for the log's hash as that release gave it: with no URI, or one that starts with "setting:".
func (item *Item) isHeldUnseeded(ctx context.Context, node *client.Client) (bool, error) {
	request := *item.observed
	log := request.Evidence[0]
	request.Subject = cmp.Or(item.heldUnder[strings.TrimPrefix(log.URI, logScheme)], request.Subject)
	for _, finding := range findingsOf(&request) {
		for given, err := range node.AllEvidence(ctx, finding.String(), log.SHA256) {
			if isAbsent(err) {
				break
			} else if err != nil {
				return false, err
			} else if given.URI != "" && !strings.HasPrefix(given.URI, "setting:") {
				continue
			}
			if c, err := node.Claim(ctx, given.Claim); err != nil && !isAbsent(err) {
				return false, err
			} else if mayBeImported(c) {
				return true, nil
			}
		}
	}
	return false, nil
}

// mayBeImported tells an import's claim from one that only gives a log's hash. The first has a run from its log, or a named run with a key or a report.
func mayBeImported(c client.Claim) bool {
	return strings.HasPrefix(c.Run, "sha256:") || c.Run != "" && c.Key+c.Report != ""
}
