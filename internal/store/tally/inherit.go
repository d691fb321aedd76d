package tally

import "tallowreach.example/echomem/claim"

// Inheritance is what a chain of relays has done to its source. Each relay
// keeps the whole chain's effect, so reading one never walks the chain.
type Inheritance struct {
	Source          uint64
	Hops            uint64 // relays from the source to this one, this one included
	BodyDropped     bool
	EvidenceDropped uint64 // bit N: position N of the source's list

	// confidence is confidenceOfSource, noConfidence, or ownConfidence plus a value.
	confidence uint64
	run        RunRef
}

const (
	confidenceOfSource = iota
	noConfidence
	ownConfidence
)

// relayedBy returns the inheritance after one more relay.
func (h Inheritance) relayedBy(relay *claim.Claim) Inheritance {
	h.Hops++
	h.BodyDropped = h.BodyDropped || relay.Drop.Body
	h.EvidenceDropped |= relay.Drop.Evidence
	if relay.Drop.AllEvidence {
		h.EvidenceDropped = ^uint64(0)
	}
	if relay.Confidence != nil {
		h.confidence = ownConfidence + uint64(*relay.Confidence)
	} else if relay.Drop.Confidence {
		h.confidence = noConfidence
	}
	return h
}

// Confidence returns what the chain has made of its source's confidence.
func (h Inheritance) Confidence(ofSource *uint16) *uint16 {
	switch h.confidence {
	case confidenceOfSource:
		return ofSource
	case noConfidence:
		return nil
	}
	return new(uint16(h.confidence - ownConfidence))
}

const inheritanceNumbers = 5

func (w *Writer) appendInheritance(r *Row, h Inheritance) noteRef {
	return w.appendNote(r.Finding, uint64(h.run), back(r.Finding, r.Seq, h.Source), h.Hops-1, h.confidence<<1|bit(h.BodyDropped), zigzag(h.EvidenceDropped))
}

// Inheritance returns a claim's inheritance. One that is no relay is its own source.
func (ix *Index) Inheritance(r *Row) (Inheritance, error) {
	if r.Kind != claim.Relay {
		run, err := ix.RunOf(r)
		return Inheritance{Source: r.Seq, run: run}, err
	}
	var n [inheritanceNumbers]uint64
	err := ix.readNote(r.note, n[:])
	return Inheritance{
		run: RunRef(n[0]), Source: backTo(r.Finding, r.Seq, n[1]), Hops: n[2] + 1,
		confidence: n[3] >> 1, BodyDropped: n[3]&1 == 1, EvidenceDropped: unzigzag(n[4]),
	}, err
}
