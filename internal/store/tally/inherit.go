package tally

import "tallowreach.example/echomem/claim"

// inheritance is what a chain of relays has done to its source. Each relay
// keeps the whole chain's effect, so reading one never walks the chain.
type inheritance struct {
	source uint64
	hops   uint64 // relays from the source to this one, this one included
	// confidence is confidenceOfSource, noConfidence, or ownConfidence plus a value.
	confidence      uint64
	bodyDropped     bool
	evidenceDropped uint64 // bit N: position N of the source's list
}

const (
	confidenceOfSource = iota
	noConfidence
	ownConfidence
)

// relayedBy returns the inheritance after one more relay.
func (h inheritance) relayedBy(relay *claim.Claim) inheritance {
	h.hops++
	h.bodyDropped = h.bodyDropped || relay.Drop.Body
	h.evidenceDropped |= relay.Drop.Evidence
	if relay.Drop.AllEvidence {
		h.evidenceDropped = ^uint64(0)
	}
	if relay.Confidence != nil {
		h.confidence = ownConfidence + uint64(*relay.Confidence)
	} else if relay.Drop.Confidence {
		h.confidence = noConfidence
	}
	return h
}

// apply fills in the fields that r inherits from its source.
func (h inheritance) apply(r *Resolved, source *claim.Claim) {
	r.Hops = int(h.hops)
	r.ObservedAt, r.DerivedFrom = source.At, source.Parents
	r.Subject, r.Verdict, r.Finding = source.Subject, source.Verdict, source.Finding()
	if !h.bodyDropped {
		r.Body = source.Body
	}
	for i, evidence := range source.Evidence {
		if h.evidenceDropped&(1<<i) == 0 {
			r.Evidence = append(r.Evidence, evidence)
		}
	}
	if h.confidence == confidenceOfSource {
		r.Confidence = source.Confidence
	} else if h.confidence >= ownConfidence {
		r.Confidence = new(uint16(h.confidence - ownConfidence))
	}
}

func (ix *indexes) appendInheritance(seq uint64, h inheritance) noteRef {
	confidenceAndBody := h.confidence << 1
	if h.bodyDropped {
		confidenceAndBody |= 1
	}
	return ix.appendNote(seq-h.source, h.hops, confidenceAndBody, h.evidenceDropped)
}

// inheritance returns a claim's inheritance. One that is no relay is its own source.
func (ix *indexes) inheritance(seq uint64, r *row) (inheritance, error) {
	if !r.relay {
		return inheritance{source: seq}, nil
	}
	n, err := ix.note(r.note)
	return inheritance{seq - n[0], n[1], n[2] >> 1, n[2]&1 == 1, n[3]}, err
}
