package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"tallowreach.example/echomem/client"
)

// useFileRuns observes again, under the file's own run, what was published under a run that the user
// named. Whoever imports that file afterwards with no name then has a copy, and adds nothing.
//
// A claim that does not stand gets no second, which would count in its place. The second has the time
// of the first, so that no other agent's claim comes between them and takes one of the two runs.
func (im *Import) useFileRuns(ctx context.Context, node *client.Client, round []Item) error {
	var requests []json.RawMessage
	for _, item := range round {
		if c := item.claim; item.asFile != nil && item.Err == nil && (c.Stands == nil || *c.Stands) {
			item.asFile.DefaultAt = c.At
			request, err := json.Marshal(item.asFile)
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
