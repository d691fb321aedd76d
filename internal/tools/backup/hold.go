package backup

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// holdsLevel is the feature level of the first release whose nodes keep holds.
const holdsLevel = 4

// A hold keeps a lab from answering with half of a restore. It is placed only once there is a claim to bring.
type hold struct {
	node   *client.Client
	source *backedUp
	// unaware names the nodes that would ignore it, if the lab answered reads as the restore began.
	unaware []string
	// placed is set once the lab may have it, waived if the restore goes on without, and sentAll once there are no more claims.
	placed, waived, sentAll bool
	// noted is set if this run has been the first to note the restore in its source.
	noted bool
	// clock is that of some claim which it has brought.
	clock uint64
	// ended names the holds that are known to be over.
	ended []string
}

// newHold must come before any record is restored, since those bring back a lost lab's nodes.
func newHold(ctx context.Context, node *client.Client, start client.Status, source *backedUp) (*hold, error) {
	h := &hold{node: node, source: source, clock: 1}
	if start.FeatureLevel >= holdsLevel {
		return h, nil
	}
	roster, err := node.RosterHealth(ctx)
	nodes := slices.DeleteFunc(roster.Nodes, func(n client.Member) bool { return n.Health == client.Silent }) // a dead machine stops no restore
	serving := start.State == client.Ready
	for _, n := range nodes {
		serving = serving || n.Health == client.OK
		if n.FeatureLevel < holdsLevel {
			h.unaware = append(h.unaware, n.Name)
		}
	}
	if !serving || len(h.unaware) == len(nodes) { // a lab whose upgrade has not begun restores as its own release does
		h.unaware = nil
	}
	slices.Sort(h.unaware)
	if err == nil && !serving {
		err = checkUpgraded(start.Node, nodes)
	}
	return h, err
}

// checkUpgraded refuses a node of an earlier release in a lab that waits, if an upgraded one runs. That one would never hear of the
// restore, and so would give no export for lack of the claims from after the backup.
func checkUpgraded(name string, running []client.Member) error {
	old := slices.ContainsFunc(running, func(n client.Member) bool { return n.Name == name && n.FeatureLevel < holdsLevel })
	i := slices.IndexFunc(running, func(n client.Member) bool { return n.FeatureLevel >= holdsLevel && !n.Ephemeral })
	if !old || i < 0 {
		return nil
	}
	return fmt.Errorf("nothing was restored: %s runs a release that cannot tell the upgraded nodes of a restore; "+
		"upgrade it, or restore through one of those, such as %s", name, running[i].Name)
}

// place comes before each request with claims that the node lacks, and is given the span of their clocks.
func (h *hold) place(ctx context.Context, earliest, latest uint64) error {
	if h.waived {
		return nil
	} else if len(h.unaware) > 0 {
		return fmt.Errorf("no claim was restored: these nodes run a release that would answer with half of the restore: %s; "+
			"upgrade each first", strings.Join(h.unaware, ", "))
	}
	if !h.placed && !h.noted {
		h.noted = h.source.begin()
	}
	h.clock = max(h.clock, earliest)
	_, err := h.node.HoldReads(ctx, h.source.name, earliest, latest)
	switch {
	case client.TypeOf(err) == client.ProblemNotOperator:
		return fmt.Errorf("the lab must hold back its reads until the restore is whole: %w", err)
	case client.StatusCode(err) == http.StatusNotFound: // the node is yet to be upgraded
		h.waived = true
		return nil
	}
	h.placed = h.placed || client.StatusCode(err)/100 != 4
	return err
}

// placeFor is place for the claims of an export's lines that the node lacks, if there are any.
func (h *hold) placeFor(ctx context.Context, lines []byte) error {
	if h.waived {
		return nil
	}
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
	if err != nil && client.StatusCode(err) != http.StatusNotFound {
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
	if !h.placed && (client.TypeOf(err) == client.ProblemNotOperator && h.answersReads(ctx) || client.StatusCode(err) == http.StatusNotFound) {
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
	reply, err := h.node.ReleaseReads(ctx, name)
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
