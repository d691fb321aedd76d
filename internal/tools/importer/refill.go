package importer

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

// The absence of a file's claims makes it new only if the node would hold them. It may not while it refills, nor once a total has dropped them.

const whyAwaited = "the node has yet to catch up and learn whether this file was imported before; if it was not, give --new"

// likelyHeld is an age at which a file is taken to be within any far horizon, while no peer can say if there is one.
const likelyHeld = time.Hour

func always() bool { return true }

// learn asks the node who imports, and what may have expired.
func (k *keyer) learn(ctx context.Context, node *client.Client) (client.Status, error) {
	status, err := node.Status(ctx)
	if err != nil {
		return status, err
	}
	k.agent, k.level, k.farHorizon = status.Agent, status.FeatureLevel, status.FarHorizon
	k.refillingSince, k.hasTotal = status.RefillingSince, status.Policy != nil && status.Policy.Total > 0
	k.alone = status.Roster > 1 && max(status.Connected, status.Reached) <= 1 && status.StandIn == ""
	for _, horizon := range []*time.Time{status.Horizon, status.Loosened} {
		if horizon != nil && horizon.After(k.expired) {
			k.expired = *horizon
		}
	}
	return status, nil
}

// awaitRefill waits while the node may lack the claims of an earlier import, and that matters, unless the user says that there was none.
func (k *keyer) awaitRefill(ctx context.Context, node *client.Client, matters func() bool) error {
	for waited := time.Duration(0); ; waited += time.Second {
		status, err := k.learn(ctx, node)
		if err != nil || k.isNew {
			return err
		}
		if status.RefillingSince.IsZero() {
			if k.refilling { // what it has accepted since the command began may be old
				k.refilling, k.began, k.earlier.made.in = false, time.Time{}, nil
			}
			return nil
		}
		k.refilling = true
		if !matters() {
			return nil
		} else if !k.mayWait(waited) {
			return &client.Problem{Type: client.ProblemUndecided, Status: http.StatusServiceUnavailable, Detail: whyAwaited}
		}
		if err := pause.For(ctx, time.Second); err != nil {
			return err
		}
	}
}

// awaitRefillIfOlder is awaitRefill for a file that last changed before the node began to refill. It takes the zero time for a pipe.
func (k *keyer) awaitRefillIfOlder(ctx context.Context, node *client.Client, changed time.Time, matters func() bool) error {
	if err := k.learnAgent(ctx, node); err != nil || k.refillingSince.IsZero() || changed.IsZero() {
		return err
	}
	ahead, err := node.ClockAhead(ctx)
	if err != nil || changed.Add(-ahead).After(k.refillingSince) {
		return err
	}
	return k.awaitRefill(ctx, node, matters)
}

// mayAwaitRefill tells of a wait that has lasted so long, and reports whether it may go on.
func (im *Import) mayAwaitRefill(waited time.Duration) bool {
	im.OnWait(whyAwaited)
	return !im.Impatient || waited < client.DefaultRetryFor
}

// refuseForgotten refuses a file that is so old that a total may have dropped the claims of its import, and what withdrew them.
func (k *keyer) refuseForgotten(ctx context.Context, node *client.Client, source *Source) error {
	neverCounts := source.author == Copy && source.Format != JSONLines
	if k.isNew || neverCounts || source.changed.IsZero() {
		return nil
	}
	mayForget := func() bool { return k.hasTotal || k.alone && time.Since(source.changed) > likelyHeld }
	err := k.awaitRefillIfOlder(ctx, node, source.changed, mayForget) // an empty node has no far horizon yet
	var ahead time.Duration
	if err == nil && k.farHorizon != nil {
		ahead, err = node.ClockAhead(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w at its start: %w", ErrStopped, err)
	} else if k.farHorizon == nil || !source.changed.Add(-ahead).Before(*k.farHorizon) {
		return nil
	}
	return fmt.Errorf("it was last changed before the lab's far horizon, %s, so the lab may have forgotten an import of it; if there was none, give --new",
		k.farHorizon.UTC().Format(time.RFC3339))
}
