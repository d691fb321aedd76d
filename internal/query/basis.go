package query

import (
	"cmp"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// walks works out the bases of one finding's conclusions, under one signer table.
type walks struct {
	spare *walk
	// long has each origin's last long walk, so that a conclusion which builds on that one costs only its new roots.
	long       map[uint32]*walk
	remembered int  // the anchors and roots in those
	concludes  bool // there has been a walk
}

// walk is the roots beneath one conclusion.
type walk struct {
	lineage.Walk
	counting.Footing
}

// longWalk is the fewest anchors and roots that are worth remembering.
const longWalk = 64

// forget must be called when a root of an origin may have been retracted.
func (w *walks) forget(origin uint32) {
	if long := w.long[origin]; long != nil {
		w.remembered -= long.Len()
		delete(w.long, origin)
	}
}

// basis goes over a conclusion's roots, applying the retractions below a seq. Like a step cache's load, it does not give up with its caller.
func (w *walks) basis(v *View, runs *runNames, c *counting.Claim, signerTable *counting.SignerTable, end uint64) (_ *counting.Basis, err error) {
	w.concludes = true
	row, err := v.Index.Row(c.Seq)
	if err != nil {
		return counting.NotOwn, err
	}
	if c.Trace.NeedsWalk() {
		if members, err := v.Index.Graph.Members(row.Origins); err != nil || !signerTable.AllOf(members, c.Enrolment) {
			return counting.NotOwn, err
		}
	}
	withdrawals := withdrawals{View: v, signerTable: signerTable, end: end}
	if b, err := withdrawals.outlinedBasis(c, row.Anchor); b != nil || err != nil {
		return cmp.Or(b, counting.NotOwn), err
	}
	origin := signerTable.Origin(c.Enrolment)
	k, err := w.take(v, origin, row.Anchor)
	if err != nil {
		return counting.NotOwn, err
	}
	walkErr := k.To(&v.Index.Graph, row.Anchor, func(seq uint64) bool {
		var root counting.Root
		root, err = withdrawals.root(seq, runs)
		return err == nil && k.Add(root)
	})
	if err = cmp.Or(err, walkErr); err != nil {
		return counting.NotOwn, err
	}
	if k.Len() < longWalk {
		w.spare = k
	} else {
		w.forget(origin)
		if w.long == nil {
			w.long, w.remembered = map[uint32]*walk{origin: k}, k.Len()
		} else {
			w.long[origin], w.remembered = k, w.remembered+k.Len()
		}
	}
	return k.Basis(runs.compare), nil
}

// take returns a walk that has none but some of the roots beneath an anchor.
func (w *walks) take(v *View, origin uint32, anchor lineage.Anchor) (k *walk, err error) {
	if k = w.long[origin]; k != nil {
		if extends, err := k.LeadsTo(&v.Index.Graph, anchor); extends || err != nil {
			w.forget(origin)
			return k, err
		}
	}
	if k, w.spare = w.spare, nil; k == nil {
		return new(walk), nil
	}
	k.Walk.Reset()
	k.Footing.Reset()
	return k, nil
}

func (w *withdrawals) root(seq uint64, names *runNames) (root counting.Root, err error) {
	r, err := w.Index.Row(seq)
	if err != nil {
		return root, err
	}
	c := counting.Claim{At: r.At}
	if r.HasRun() || r.MayHaveBuiltAt() {
		c, err = names.claimOf(w.View, &r)
	}
	status, _, statusErr := w.Of(&r)
	void := w.signerTable.Revoked(r.Signer) || w.signerTable.Voided(r.Signer, r.At, r.At)
	return counting.Root{Finding: r.Finding, Tested: c.Tested(), Label: c.Label(), Void: void, Withdrawn: void || status != counting.Stands}, cmp.Or(err, statusErr)
}
