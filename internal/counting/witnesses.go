package counting

// An origin's witness is its standing claim of the lowest id. The origin counts towards that claim's
// node alone, so to repeat itself from another machine raises nothing.

// propose makes a standing claim its origin's witness, unless that has a lower id.
func (r *Evaluation) propose(o *origin, i int32) {
	if o.witness == None || r.before(i, o.witness) {
		r.seat(o, i)
	}
	r.proposeMethod(o, i)
}

// unseat takes away the places that a claim had while it stood.
func (r *Evaluation) unseat(o *origin, i int32) {
	if o.witness == i || o.method == i {
		r.unseated = append(r.unseated, o)
	}
	if o.witness == i {
		r.seat(o, None)
	}
	if o.method == i {
		r.seatMethod(o, None)
	}
}

// seat makes a claim, or None, an origin's witness.
func (r *Evaluation) seat(o *origin, i int32) {
	r.countNode(o.witness, false)
	r.countNode(i, true)
	o.witness = i
}

func (r *Evaluation) countNode(witness int32, up bool) {
	if witness != None {
		node := r.signerTable.nodes[r.claims[witness].Enrolment]
		r.nodes[node] = tick(r.nodes[node], up, &r.numbers.Nodes)
	}
}

// reseat finds the witnesses of the origins that have lost theirs.
func (r *Evaluation) reseat() {
	for _, o := range r.unseated {
		for i := o.claims; i != None && o.standing > 0; i = r.states[i].inOrigin {
			if r.states[i].status == Stands {
				r.propose(o, i)
			}
		}
	}
	r.unseated = r.unseated[:0]
}

// Witnesses returns the seq of each counted origin's witness.
func (r *Evaluation) Witnesses() map[uint32]uint64 {
	seqs := make(map[uint32]uint64, r.numbers.Count)
	for number, o := range r.origins {
		if o.witness != None {
			seqs[number] = r.claims[o.witness].Seq
		}
	}
	return seqs
}
