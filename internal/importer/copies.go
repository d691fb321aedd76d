package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"tallowreach.example/echomem/client"
)

// useFileRuns observes each item again under those of the file's runs that its claim does not have: the
// file's own where the user named one, and those of a fault's repeats. Whoever imports that file
// afterwards with no name then has a copy, and adds nothing.
//
// A named run that does not stand gets no others, which would count in its place. They have the time
// of the first claim, so that no other agent's comes between them and takes one of the runs.
func (im *Import) useFileRuns(ctx context.Context, node *client.Client, round []Item) error {
	var requests []json.RawMessage
	for _, item := range round {
		c := item.claim
		if item.observed == nil || c == nil || item.Err != nil || item.named && c.Stands != nil && !*c.Stands {
			continue
		}
		for _, run := range item.fileRuns {
			if run == item.observed.Run {
				continue
			}
			again := *item.observed
			again.Run, again.DefaultAt = run, c.At
			request, err := json.Marshal(again)
			if err != nil {
				return err
			}
			requests = append(requests, request)
		}
	}
	results, err := im.publishRound(ctx, node, requests)
	for _, result := range results {
		if err == nil && result.Error != nil {
			err = errors.New(result.Error.Detail)
		}
	}
	if err != nil {
		return fmt.Errorf("%w at %s, so copies of the file could count again; import it again: %w", ErrStopped, round[0].Where, err)
	}
	return nil
}
