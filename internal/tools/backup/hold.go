package backup

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack/parcel"
	"tallowreach.example/echomem/internal/pause"
)

// renewEvery is well within the time for which a lab keeps a hold.
const renewEvery = 3 * time.Second

// A hold keeps a lab from answering with half of a restore. It is placed only once there is a claim to bring.
type hold struct {
	node *client.Client
	name string
	// serving is set if the node answered reads as the restore began.
	serving bool
	// settled is set once claims may be sent, and sentAll once there are no more.
	settled, sentAll bool

	stop     context.CancelFunc // nil unless it has been placed
	renewing sync.WaitGroup
}

// place comes before each claim that the node lacks.
func (h *hold) place(ctx context.Context) error {
	if h.settled {
		return nil
	}
	_, err := h.node.HoldReads(ctx, h.name)
	switch refused := client.TypeOf(err) == client.ProblemNotOperator; {
	case refused && h.serving:
		return fmt.Errorf("the lab is answering reads, and must hold them back until the restore is whole: %w", err)
	case refused, client.StatusCode(err) == http.StatusNotFound: // the latter is from a node that is yet to be upgraded
	case err != nil:
		return err
	default:
		ctx, h.stop = context.WithCancel(context.WithoutCancel(ctx))
		h.renewing.Go(func() {
			for pause.For(ctx, renewEvery) == nil {
				h.call(ctx, (*client.Client).HoldReads)
			}
		})
	}
	h.settled = true
	return nil
}

// placeFor is place if the node lacks the claim of any of an export's lines.
func (h *hold) placeFor(ctx context.Context, lines []byte) error {
	if h.settled {
		return nil
	}
	var keys []parcel.Key
	for line := range bytes.Lines(lines) {
		if id, err := idIn(line); err == nil {
			keys = append(keys, parcel.KeyOf(id))
		} else if len(bytes.TrimSpace(line)) > 0 {
			return h.place(ctx)
		}
	}
	slices.SortFunc(keys, parcel.Key.Compare)
	held, err := newUploader(h.node).held(ctx, len(keys), func(i int) parcel.Key { return keys[i] })
	if err != nil && client.StatusCode(err) != http.StatusNotFound {
		return err
	}
	for i := range keys {
		if !held.has(i) {
			return h.place(ctx)
		}
	}
	return nil
}

// release ends the hold, or an earlier try's, if the restore has sent all that it could.
// Otherwise it lapses, which leaves time to run it again.
func (h *hold) release(ctx context.Context) {
	if h.stop != nil {
		h.stop()
	}
	h.renewing.Wait()
	if h.sentAll {
		h.call(ctx, (*client.Client).ReleaseReads)
	}
}

// call is not cut short, or a renewal could arrive after the release.
func (h *hold) call(ctx context.Context, set func(*client.Client, context.Context, string) (client.Hold, error)) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*renewEvery)
	defer cancel()
	_, _ = set(h.node, ctx, h.name) // the next renewal, or the lapse, makes up for a failure
}
