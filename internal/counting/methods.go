package counting

import "github.com/cespare/xxhash/v2"

// An origin counts towards one method: that of the lowest id among its standing claims that name any.
// So an agent raises nothing by repeating itself under other names, and methods never exceed the count.

// Method stands for the name of a tool or model, alike on every node. 0 is none.
// To forge a collision gains nothing: the agent could as well give the same name.
type Method uint64

// MethodOf returns the Method of a name as it was signed.
func MethodOf(name string) Method {
	if name == "" {
		return 0
	}
	return Method(max(xxhash.Sum64String(name), 1))
}

// proposeMethod lets a standing claim give its origin's method, unless one with a lower id does.
func (r *Evaluation) proposeMethod(o *origin, i int32) {
	if r.claims[i].Method != 0 && (o.method == None || r.before(i, o.method)) {
		r.seatMethod(o, i)
	}
}

// seatMethod makes a claim, or None, the one that gives an origin's method.
func (r *Evaluation) seatMethod(o *origin, i int32) {
	if r.methods == nil {
		r.methods = map[Method]int{}
	}
	r.countMethod(o.method, false)
	r.countMethod(i, true)
	o.method = i
}

func (r *Evaluation) countMethod(i int32, up bool) {
	if i != None {
		method := r.claims[i].Method
		r.methods[method] = tick(r.methods[method], up, &r.numbers.Methods)
	}
}

// LaterMethods returns the seq of the claim that gives each origin its method, where that is not its witness.
func (r *Evaluation) LaterMethods() map[uint32]uint64 {
	seqs := map[uint32]uint64{}
	for number, o := range r.origins {
		if o.method != None && o.method != o.witness {
			seqs[number] = r.claims[o.method].Seq
		}
	}
	return seqs
}
