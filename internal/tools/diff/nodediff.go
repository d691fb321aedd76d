// Package diff finds the ids by which two nodes differ.
package diff

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// Options limit a comparison.
type Options struct {
	// Before leaves out newer ids. Zero compares all.
	Before time.Time
	// Limit is the most ids to report.
	Limit int
	// OnProgress is told how many ids have been compared.
	OnProgress func(ids int64)
}

// A Difference is what one node holds and the other does not.
type Difference struct {
	Equal bool          `json:"equal"`
	A     client.Status `json:"a"`
	B     client.Status `json:"b"`
	// RecordsDiffer is set if the authority's records do.
	RecordsDiffer bool     `json:"records_differ"`
	OnlyA         []string `json:"only_a"`
	OnlyB         []string `json:"only_b"`
	// Horizon is the later of the nodes' horizons, if they differ. Older ids are then not compared.
	Horizon *time.Time `json:"horizon,omitempty"`
	// More is set if ids past the limit differ too.
	More bool `json:"more"`
}

type pair [2]*client.Client

// Compare bisects the nodes' digests for the oldest difference, and lists ids
// from there on. Nodes with the same claims cost one call each, and
// a recent difference little more, whatever the size of the store.
func Compare(ctx context.Context, a, b *client.Client, o Options) (Difference, error) {
	nodes := pair{a, b}
	status, err := nodes.status(ctx, o.Before)
	d := Difference{A: status[0], B: status[1], OnlyA: []string{}, OnlyB: []string{}}
	if err != nil {
		return d, err
	}
	d.RecordsDiffer = d.A.MembershipDigest != d.B.MembershipDigest
	if d.A.ClaimsDigest == d.B.ClaimsDigest {
		d.Equal = !d.RecordsDiffer
		return d, nil
	}
	level, err := nodes.levelBefore(ctx, o.Before)
	if err != nil {
		return d, err
	}
	d.noteHorizons(status)
	if d.Horizon != nil {
		level = max(level, d.Horizon.UnixMicro())
	}
	if err = nodes.list(ctx, level, o, &d); err == nil {
		// A node may have collected while it was listed.
		status, err = nodes.status(ctx, o.Before)
		d.noteHorizons(status)
	}
	// Busy nodes may have come level while they were compared.
	d.Equal = err == nil && !d.RecordsDiffer && len(d.OnlyA)+len(d.OnlyB) == 0 && !d.More
	return d, err
}

// noteHorizons leaves out the ids that one node may have let expire before the other.
func (d *Difference) noteHorizons(statuses [2]client.Status) {
	a, b := horizonOf(statuses[0]), horizonOf(statuses[1])
	if a == b {
		return
	}
	d.Horizon = new(time.UnixMicro(max(a, b)).UTC())
	expired := func(id string) bool { return id < lowestID(max(a, b)) }
	d.OnlyA, d.OnlyB = slices.DeleteFunc(d.OnlyA, expired), slices.DeleteFunc(d.OnlyB, expired)
}

func horizonOf(status client.Status) (clock int64) {
	if status.Horizon == nil {
		return 0
	}
	return status.Horizon.UnixMicro()
}

// both runs call for the two nodes at once.
func (p pair) both(call func(side int) error) error {
	var group errgroup.Group
	for side, node := range p {
		group.Go(func() error {
			if err := call(side); err != nil {
				return fmt.Errorf("%s: %w", node.API(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (p pair) status(ctx context.Context, before time.Time) (status [2]client.Status, err error) {
	err = p.both(func(side int) (err error) {
		status[side], err = p[side].StatusBefore(ctx, before)
		return err
	})
	return status, err
}

// levelBefore returns a clock below which the nodes hold the same ids, within a
// millisecond of the latest such. It is 0 if the digests differ however early.
func (p pair) levelBefore(ctx context.Context, before time.Time) (int64, error) {
	if before.IsZero() {
		before = time.Now()
	}
	level, apart := int64(0), before.UnixMicro()
	for probe := int64(1); ; probe = (level + apart) / 2 {
		status, err := p.status(ctx, time.UnixMicro(probe))
		if err != nil {
			return 0, err
		}
		if status[0].ClaimsDigest == status[1].ClaimsDigest {
			level = probe
		} else {
			apart = probe
		}
		if apart-level <= int64(time.Millisecond/time.Microsecond) {
			return level, nil
		}
	}
}

// A cursor reads one node's ids in order. Their text sorts as they do.
type cursor struct {
	ids   []string
	after string
	ended bool
}

// list merges the two nodes' ids from the clock start on.
func (p pair) list(ctx context.Context, start int64, o Options, d *Difference) error {
	var cursors [2]cursor
	if start > 1 {
		cursors[0].after = lowestID(start)
		cursors[1].after = cursors[0].after
	}
	var end string
	if !o.Before.IsZero() {
		end = lowestID(o.Before.UnixMicro())
	}
	a, b := &cursors[0], &cursors[1]
	for compared := int64(0); ; compared++ {
		if a.needsPage() || b.needsPage() {
			o.OnProgress(compared)
			if err := p.both(func(side int) error { return cursors[side].fill(ctx, p[side], end) }); err != nil {
				return err
			}
		}
		switch {
		case len(a.ids) == 0 && len(b.ids) == 0:
			return nil
		case len(a.ids) > 0 && len(b.ids) > 0 && a.ids[0] == b.ids[0]:
			a.ids, b.ids = a.ids[1:], b.ids[1:]
		case len(d.OnlyA)+len(d.OnlyB) == o.Limit:
			d.More = true
			return nil
		case len(b.ids) == 0 || len(a.ids) > 0 && a.ids[0] < b.ids[0]:
			d.OnlyA, a.ids = append(d.OnlyA, a.ids[0]), a.ids[1:]
		default:
			d.OnlyB, b.ids = append(d.OnlyB, b.ids[0]), b.ids[1:]
		}
	}
}

func lowestID(clock int64) string { return claim.MakeID(uint64(max(clock, 0)), [32]byte{}).String() }

func (c *cursor) needsPage() bool { return len(c.ids) == 0 && !c.ended }

// fill reads another page unless a whole one is in hand, so that both sides
// usually fetch together. Ids from end on are left out, if end is set.
func (c *cursor) fill(ctx context.Context, node *client.Client, end string) error {
	if c.ended || len(c.ids) >= client.MaxLimit {
		return nil
	}
	page, err := node.IDs(ctx, c.after, client.MaxLimit)
	if err != nil {
		return err
	}
	c.after, c.ended = page.Next, page.Next == ""
	for _, id := range page.IDs {
		if end != "" && id >= end {
			c.ended = true
			break
		}
		c.ids = append(c.ids, id)
	}
	return nil
}
