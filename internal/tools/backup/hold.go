package backup

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// A hold keeps a lab from answering with half of a restore. It is placed only once there is a claim to bring.
type hold struct {
	node   *client.Client
	source *backedUp
	// began is the node's from before the first claim. Only that opening of its store is known to have them all.
	began client.Challenge
	// placed is set once the lab may have it, and sentAll once there are no more claims.
	placed, sentAll bool
	// noted is set if this run has been the first to note the restore in its source.
	noted bool
	// clock is that of some claim which it has brought.
	clock uint64
	// ended names the holds that are known to be over.
	ended []string
}

// place comes before each request with claims that the node lacks, and is given the span of their clocks.
func (h *hold) place(ctx context.Context, earliest, latest uint64) error {
	if !h.placed && !h.noted {
		h.noted = h.source.begin()
	}
	h.clock = max(h.clock, earliest)
	_, err := h.node.HoldReads(ctx, h.source.name, earliest, latest)
	if client.TypeOf(err) == client.ProblemNotOperator {
		return fmt.Errorf("the lab must hold back its reads until the restore is whole: %w", err)
	}
	h.placed = h.placed || client.StatusCode(err)/100 != 4
	return err
}

// placeFor is place for the claims of an export's lines that the node lacks, if there are any.
func (h *hold) placeFor(ctx context.Context, lines []byte) error {
	var keys []parcel.Key
	for line := range bytes.Lines(lines) {
		if id, err := idIn(line); err == nil {
			keys = append(keys, parcel.KeyOf(id))
		} else if len(bytes.TrimSpace(line)) > 0 {
			return h.place(ctx, 0, math.MaxInt64)
		}
	}
	slices.SortFunc(keys, parcel.Key.Compare)
	held, err := newUploader(h.node).held(ctx, len(keys), func(i int) parcel.Key { return keys[i] })
	if err != nil {
		return err
	}
	var lacking []parcel.Key
	for i, key := range keys {
		if !held.has(i) {
			lacking = append(lacking, key)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return h.place(ctx, lacking[0].Clock(), lacking[len(lacking)-1].Clock())
}

// release ends the hold and any that it covers, if the restore has sent all that it could. It reports whether the lab is still held.
func (h *hold) release(ctx context.Context) (held bool, err error) {
	if !h.sentAll {
		return h.placed, nil
	}
	reply, err := h.end(ctx, h.source.name)
	if !h.placed && client.TypeOf(err) == client.ProblemNotOperator && h.answersReads(ctx) {
		return false, nil
	}
	known := reply.Unfinished
	for _, name := range slices.Concat(known, h.source.unfinished) {
		if err != nil || slices.Contains(h.ended, name) || !h.source.covers(name) {
			continue
		} else if !slices.Contains(known, name) { // a node that is away may have it, and only a later hold of its name ends that
			_, err = h.node.HoldReads(ctx, name, h.clock, h.clock)
		}
		if err == nil {
			reply, err = h.end(ctx, name)
		}
	}
	return reply.Held || err != nil && h.placed, err
}

func (h *hold) end(ctx context.Context, name string) (client.Hold, error) {
	reply, err := h.node.ReleaseReadsSince(ctx, name, h.began)
	if client.TypeOf(err) == client.ProblemInvalid { // as from release 0.6.0
		reply, err = h.node.ReleaseReads(ctx, name)
	}
	if err == nil {
		h.ended = append(h.ended, name)
	}
	return reply, err
}

// isOver reports whether a named restore has been ended, or is this one and has been refused its hold.
func (h *hold) isOver(name string) bool {
	return slices.Contains(h.ended, name) || name == h.source.name && h.noted && !h.placed
}

// answersReads reports whether the node does, and so has no earlier try's hold to end.
func (h *hold) answersReads(ctx context.Context) bool {
	_, err := h.node.With(client.RetryFor(0)).Findings(ctx, client.FindingQuery{Subject: h.source.name})
	return err == nil
}
