package query

import (
	"cmp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// walks works out the bases of one finding's conclusions, under one census.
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
	standing.Footing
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

// basis goes over a conclusion's roots, heeding the retractions below a seq. Like a dossier's load, it does not give up with its caller.
func (w *walks) basis(v *view, runs *runNames, c *standing.Claim, census *standing.Census, end uint64) (_ *standing.Basis, err error) {
	w.concludes = true
	row, err := v.ix.Row(c.Seq)
	if err != nil {
		return standing.NotOwn, err
	}
	if c.Trace.NeedsWalk() {
		if members, err := v.ix.Graph.Members(row.Origins); err != nil || !census.AllOf(members, c.Enrolment) {
			return standing.NotOwn, err
		}
	}
	withdrawals := withdrawals{view: v, census: census, end: end}
	if b, err := withdrawals.outlinedBasis(c, row.Anchor); b != nil || err != nil {
		return cmp.Or(b, standing.NotOwn), err
	}
	origin := census.Origin(c.Enrolment)
	k, err := w.take(v, origin, row.Anchor)
	if err != nil {
		return standing.NotOwn, err
	}
	walkErr := k.To(&v.ix.Graph, row.Anchor, func(seq uint64) bool {
		var root standing.Root
		root, err = withdrawals.root(seq, runs)
		return err == nil && k.Add(root)
	})
	if err = cmp.Or(err, walkErr); err != nil {
		return standing.NotOwn, err
	}
	if k.Len() < longWalk {
		w.spare = k
	} else if w.forget(origin); w.long == nil {
		w.long, w.remembered = map[uint32]*walk{origin: k}, k.Len()
	} else {
		w.long[origin], w.remembered = k, w.remembered+k.Len()
	}
	return k.Basis(), nil
}

// take returns a walk that has none but some of the roots beneath an anchor.
func (w *walks) take(v *view, origin uint32, anchor lineage.Anchor) (k *walk, err error) {
	if k = w.long[origin]; k != nil {
		if extends, err := k.LeadsTo(&v.ix.Graph, anchor); extends || err != nil {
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

// withdrawals tells which observations and derivations are withdrawn, under a census and by the retractions below a seq.
type withdrawals struct {
	*view
	census *standing.Census
	end    uint64

	// The latest retraction of the origin and the finding that were last asked about.
	asked  bool
	origin uint32
	in     uint64
	latest claim.ID
}

func (v *view) withdrawals() *withdrawals {
	return &withdrawals{view: v, census: v.census, end: v.Head.Claims}
}

// of says whether a claim is Voided, is Retracted and by what, or else Stands.
func (w *withdrawals) of(r *tally.Row) (fate standing.Fate, by claim.ID, err error) {
	if w.census.Voided(r.Signer, r.At, r.At) {
		return standing.Voided, by, nil
	}
	if origin := w.census.Origin(r.Signer); !w.asked || w.origin != origin || w.in != r.Finding {
		w.latest, err = w.ix.LatestRetraction(w.state, w.census, w.census.Name(r.Signer), r.Finding, w.end)
		w.asked, w.origin, w.in = err == nil, origin, r.Finding
	}
	if err != nil || w.latest == by || w.latest.Clock() < r.At {
		return standing.Stands, by, err
	}
	if id, err := w.idOf(r.Seq); err != nil || id.Compare(w.latest) > 0 {
		return standing.Stands, by, err
	}
	return standing.Retracted, w.latest, nil
}

func (w *withdrawals) root(seq uint64, runs *runNames) (root standing.Root, err error) {
	r, err := w.ix.Row(seq)
	if err != nil {
		return root, err
	}
	ref, refErr := w.ix.RunOf(&r)
	run, runErr := runs.number(w.view, ref)
	fate, _, err := w.of(&r)
	withdrawn := fate != standing.Stands || w.census.Revoked(r.Signer)
	return standing.Root{Finding: r.Finding, At: r.At, Run: run, Withdrawn: withdrawn}, cmp.Or(refErr, runErr, err)
}

// runNames numbers runs by name, from 1.
type runNames struct {
	numbers map[string]uint32
	names   []string
}

func (n *runNames) number(v *view, ref tally.RunRef) (uint32, error) {
	if ref == 0 {
		return 0, nil
	}
	var room tally.RunText
	text, err := v.ix.Run(ref, &room)
	number, known := n.numbers[string(text)]
	if !known && err == nil {
		if n.numbers == nil {
			n.numbers = map[string]uint32{}
		}
		n.names = append(n.names, string(text))
		number = uint32(len(n.names))
		n.numbers[n.name(number)] = number
	}
	return number, err
}

func (n *runNames) name(number uint32) string { return n.names[number-1] }
