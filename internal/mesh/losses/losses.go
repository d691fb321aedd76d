// Package losses notices that a lab has lost a claim which it had called stored, though some of its disks are sound.
//
// A node lists the latest such claims beside its store, and so knows their ids after a wipe. A node that knows of one which it lacks tells its
// peers. A peer that has the claim says nothing, so word of an ordinary refill goes no further.
package losses

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/links"
)

const (
	// most bounds the claims that a node keeps in mind. Any one shows a loss.
	most = 8
	// checkGap separates two looks for them.
	checkGap = time.Second
)

// Config is what a Table is made from.
type Config struct {
	links.Saved[manifest.Loss]
	// Lacks reports whether a claim is not here, and cannot have expired. It may read the disk.
	Lacks func(claim.ID) bool
}

// Table is the stored claims that one node may lack.
type Table struct {
	links    *links.Table
	lacks    func(claim.ID) bool
	announce func()
	saver    *links.Saver[manifest.Loss]
	// known has been looked for, and heard has not. The first is shared, and so is replaced and never changed.
	known, heard []manifest.Loss
	// recalled are this node's own that have yet to come back. They are too many to tell, so each is heard once there is room.
	recalled []manifest.Loss
	checking bool
	checkAt  time.Duration
}

// New returns a Table that calls announce when its heartbeats would say something new.
func New(t *links.Table, c Config, announce func()) *Table {
	return &Table{links: t, lacks: c.Lacks, announce: announce, saver: links.NewSaver(t, c.Saved), known: c.Held}
}

// Tell returns what a heartbeat is to say.
func (t *Table) Tell() []manifest.Loss { return t.known }

// Suspected returns the claims that this node may lack.
func (t *Table) Suspected() []claim.ID { return idsOf(t.known, t.heard, t.recalled) }

func idsOf(lists ...[]manifest.Loss) (ids []claim.ID) {
	for _, some := range lists {
		for _, loss := range some {
			if loss.GivenUp == 0 {
				ids = append(ids, loss.ID)
			}
		}
	}
	return ids
}

// GiveUp takes the operator's word that the lab goes on without any of those, and any other that was stored before a clock.
func (t *Table) GiveUp(clock uint64) {
	for _, loss := range slices.Concat(t.known, t.heard, t.recalled) {
		clock = max(clock, loss.At)
	}
	t.Hear([]manifest.Loss{{GivenUp: clock}})
	t.saver.Hurry()
}

// Recall takes the claims that this node's folder has noted.
func (t *Table) Recall(stored []manifest.Loss) {
	t.recalled = slices.DeleteFunc(stored, func(loss manifest.Loss) bool {
		return slices.ContainsFunc(t.known, func(other manifest.Loss) bool { return other.GivenUp != 0 && other.Covers(loss) })
	})
	t.Hear(t.recalled)
}

// Hear takes what a peer has told.
func (t *Table) Hear(told []manifest.Loss) {
	for _, loss := range told[:min(len(told), most+1)] {
		switch {
		case slices.ContainsFunc(slices.Concat(t.known, t.heard), func(other manifest.Loss) bool { return other.Covers(loss) }):
		case loss.GivenUp != 0:
			t.known, t.heard = append(slices.DeleteFunc(slices.Clone(t.known), loss.Covers), loss), slices.DeleteFunc(t.heard, loss.Covers)
			t.recalled = slices.DeleteFunc(t.recalled, loss.Covers)
			t.announce()
		case len(idsOf(t.known, t.heard)) < most:
			t.heard = append(t.heard, loss)
		}
	}
}

// Advance starts a look and a save, if those are due.
func (t *Table) Advance() {
	if len(t.recalled)+len(idsOf(t.known, t.heard)) > 0 && !t.checking && t.links.Due(t.checkAt) {
		ids, lacked := t.Suspected(), map[claim.ID]bool{}
		t.checking, t.checkAt = true, t.links.Now()+checkGap
		t.links.Work(func() {
			for _, id := range ids {
				lacked[id] = t.lacks(id)
			}
		}, func() { t.checked(lacked) })
	}
	t.saver.Advance(t.known)
}

func (t *Table) checked(lacked map[claim.ID]bool) {
	all, before := slices.Concat(t.known, t.heard), len(t.known)
	t.known, t.heard, t.checking = nil, nil, false
	for _, loss := range all {
		if lacks, looked := lacked[loss.ID]; lacks || loss.GivenUp != 0 {
			t.known = append(t.known, loss)
		} else if !looked {
			t.heard = append(t.heard, loss)
		}
	}
	t.recalled = slices.DeleteFunc(t.recalled, func(loss manifest.Loss) bool {
		lacks, looked := lacked[loss.ID]
		return looked && !lacks
	})
	t.Hear(t.recalled)
	isLacked := func(loss manifest.Loss) bool { return lacked[loss.ID] }
	for _, loss := range t.heard {
		if isLacked(loss) { // a recalled one, for which this look has made room
			t.known = append(t.known, loss)
		}
	}
	if t.heard = slices.DeleteFunc(t.heard, isLacked); len(t.known) > before {
		t.announce()
	}
}
