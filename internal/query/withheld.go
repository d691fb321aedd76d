package query

import (
	"maps"
	"sync"

	"tallowreach.example/echomem/claim"
)

// hidden is the text that must not be shown. It never changes.
type hidden struct {
	// sources have their body and evidence withheld. To withhold a relay is to withhold its source.
	sources map[claim.ID]bool
	seqs    map[uint64]bool // of those that are accepted
	// findings have no verdict, so their body is the body of each of their claims, one of which is withheld.
	findings map[claim.FindingID]bool
}

// withholding works out what is hidden, from the withheld ids and their claims, whichever comes first.
type withholding struct {
	mu sync.Mutex
	hidden
	ids     int        // how many have been taken in
	unheld  []claim.ID // those whose claims were not accepted
	claims  uint64     // among so many
	named   int        // how many of the records' findings have been taken in
	dropped uint64     // how many claims had expired
}

// hidden may hide more than this snapshot needs, but never less.
func (v *View) hidden() (hidden, error) {
	ids, findings := v.Signers.Withheld()
	if len(ids) == 0 {
		return hidden{}, nil
	}
	w := &v.withholding
	w.mu.Lock()
	defer w.mu.Unlock()
	if v.Dropped > w.dropped { // a claim that has expired can come again, with another seq
		w.ids, w.unheld, w.dropped = 0, nil, v.Dropped
	}
	if len(ids) <= w.ids && len(findings) <= w.named && (len(w.unheld) == 0 || v.Head.Claims <= w.claims) {
		return w.hidden, nil
	}
	added, unheld := hidden{map[claim.ID]bool{}, map[uint64]bool{}, map[claim.FindingID]bool{}}, []claim.ID(nil)
	for _, id := range append(w.unheld, ids[min(w.ids, len(ids)):]...) {
		if !w.sources[id] {
			added.sources[id] = true
		}
		if held, err := v.trace(&id, added); err != nil {
			return hidden{}, err
		} else if !held {
			unheld = append(unheld, id)
		}
	}
	for ; w.named < len(findings); w.named++ {
		added.findings[findings[w.named]] = true
	}
	if len(added.sources)+len(added.findings) > 0 {
		maps.Copy(added.sources, w.sources)
		maps.Copy(added.seqs, w.seqs)
		maps.Copy(added.findings, w.findings)
		w.hidden = added
	}
	w.ids, w.unheld, w.claims = max(w.ids, len(ids)), unheld, v.Head.Claims
	return w.hidden, nil
}

// trace adds the source and the finding that a withheld claim hides.
func (v *View) trace(id *claim.ID, to hidden) (held bool, err error) {
	seq, held, err := v.SeqOf(id)
	if !held || err != nil {
		return false, err
	}
	row, _, err := v.sourceOf(seq)
	if err != nil {
		return false, err
	}
	source, err := v.Load(row.Seq)
	to.sources[source.ID], to.seqs[row.Seq] = true, true
	if row.States() && source.Verdict == "" && source.SameAs == "" {
		to.findings[source.Finding()] = true
	}
	return true, err
}

// hide takes withheld text out of a claim. states says that its source is an observation or derivation.
func (v *View) hide(r *Resolved, states bool) error {
	h, err := v.hidden()
	if h.sources[r.Source] || h.sources[r.ID] {
		r.Body, r.Evidence, r.Withheld = "", nil, true
	} else if states && h.findings[r.Finding] {
		r.Body, r.Withheld = "", true
	}
	return err
}
