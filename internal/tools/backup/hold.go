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
	node *client.Client
	// names has the restore's own, and then those of any others that bring no more than it does.
	names []string
	// unaware names the nodes that would ignore it, if the lab answered reads as the restore began.
	unaware []string
	// placed is set once the lab may have it, waived if the restore goes on without, and sentAll once there are no more claims.
	placed, waived, sentAll bool
}

// newHold must come before any record is restored, since those bring back a lost lab's nodes.
func newHold(ctx context.Context, node *client.Client, start client.Status, names []string) (*hold, error) {
	h := &hold{node: node, names: names}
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
	return h, err
}

// place comes before each request with claims that the node lacks, and is given the span of their clocks.
func (h *hold) place(ctx context.Context, earliest, latest uint64) error {
	if h.waived {
		return nil
	} else if len(h.unaware) > 0 {
		return fmt.Errorf("no claim was restored: these nodes run a release that would answer with half of the restore: %s; "+
			"upgrade each first", strings.Join(h.unaware, ", "))
	}
	_, err := h.node.HoldReads(ctx, h.names[0], earliest, latest)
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

// release ends the hold, or an earlier try's, if the restore has sent all that it could. It reports whether the lab is still held.
func (h *hold) release(ctx context.Context) (held bool, err error) {
	if !h.sentAll {
		return h.placed, nil
	}
	for _, name := range h.names {
		reply, err := h.node.ReleaseReads(ctx, name)
		if !h.placed && (client.TypeOf(err) == client.ProblemNotOperator && h.answersReads(ctx) || client.StatusCode(err) == http.StatusNotFound) {
			return false, nil
		} else if err != nil {
			return h.placed, err
		} else if !reply.Held {
			return false, nil
		}
	}
	return true, nil
}

// answersReads reports whether the node does, and so has no earlier try's hold to end.
func (h *hold) answersReads(ctx context.Context) bool {
	_, err := h.node.With(client.RetryFor(0)).Findings(ctx, client.FindingQuery{Subject: h.names[0]})
	return err == nil
}
