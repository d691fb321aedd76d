package importer

import (
	"context"
	"net/http"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

const whyAwaited = "this file is older than the node's start, and the node has yet to catch up and learn whether it was imported before; if it was not, touch it"

// awaitRefill waits while the node may lack the claims of an earlier import of a file, since their absence would make its lines new.
// A file that has changed since the node started has had no such import.
func (k *keyer) awaitRefill(ctx context.Context, node *client.Client, changed time.Time) error {
	for waited := time.Duration(0); ; waited += time.Second {
		status, err := node.Status(ctx)
		if err != nil {
			return err
		}
		k.agent = status.Agent
		for _, horizon := range []*time.Time{status.Horizon, status.Loosened} {
			if horizon != nil && horizon.After(k.expired) {
				k.expired = *horizon
			}
		}
		if status.RefillingSince.IsZero() {
			if k.refilling { // what it has accepted since the command began may be old
				k.refilling, k.began, k.earlier.made.in = false, time.Time{}, nil
			}
			return nil
		}
		k.refilling = true
		if age := time.Since(changed); age >= 0 && age < status.LabTime.Sub(status.RefillingSince) {
			return nil
		}
		if !k.mayWait(waited) {
			return &client.Problem{Type: client.ProblemUndecided, Status: http.StatusServiceUnavailable, Detail: whyAwaited}
		}
		if err := pause.For(ctx, time.Second); err != nil {
			return err
		}
	}
}

// mayAwaitRefill tells of a wait that has lasted so long, and reports whether it may go on.
func (im *Import) mayAwaitRefill(waited time.Duration) bool {
	im.OnWait(whyAwaited)
	return !im.Impatient || waited < client.DefaultRetryFor
}
