package counting

import (
	"cmp"
	"slices"
)

// Most of a large finding's observations make no difference to its numbers. If Ann has reported one crash a million times,
// her first and her last standing claims tell all that the rest do. So a reader can keep those extremes, and omit the others.
//
// It must omit a whole group or none of it. A group is the claims that runs, reports and keys connect. Given the retractions and
// the resolves, no claim bears on one of another group.

// class is the observations that the numbers treat alike.
type class struct {
	enrolment uint32
	method    Method
	member    uint8
	role      Role
	status    Status
	open      bool
}

func classOf(c *Claim, status Status, open bool) class {
	return class{c.Enrolment, c.Method, c.Member, c.Role, status, open}
}

// Extremes has, for each class of observations, those of the lowest and the highest id, and of the earliest and the latest date.
type Extremes map[class]*[4]Claim

// beats reports whether one claim has a better right than another to a place among the extremes.
func beats(a, b *Claim, place int, order Order) bool {
	if place%2 == 1 {
		a, b = b, a
	}
	if place < 2 {
		return order(a, b) < 0
	}
	return a.At < b.At
}

func (e Extremes) add(of class, c *Claim, order Order) {
	held := e[of]
	if held == nil {
		e[of] = &[4]Claim{*c, *c, *c, *c}
		return
	}
	for place := range held {
		if beats(c, &held[place], place, order) {
			held[place] = *c
		}
	}
}

func (e Extremes) seqs() map[uint64]bool {
	seqs := make(map[uint64]bool, 2*len(e))
	for _, claims := range e {
		for i := range claims {
			seqs[claims[i].Seq] = true
		}
	}
	return seqs
}

// SavedExtremes is those of one class, by their places among some claims. The claims tell the rest of the class.
type SavedExtremes struct {
	_      struct{} `cbor:",toarray"`
	Status Status
	Open   bool
	Places [4]int
}

// Save takes claims in order of acceptance, among which are all the extremes.
func (e Extremes) Save(claims []Claim) (saved []SavedExtremes) {
	for of, extremes := range e {
		s := SavedExtremes{Status: of.status, Open: of.open}
		for i := range extremes {
			s.Places[i], _ = slices.BinarySearchFunc(claims, extremes[i].Seq, func(c Claim, seq uint64) int { return cmp.Compare(c.Seq, seq) })
		}
		saved = append(saved, s)
	}
	return saved
}

// RestoreExtremes undoes Save.
func RestoreExtremes(saved []SavedExtremes, claims []Claim) Extremes {
	e := make(Extremes, len(saved))
	for _, s := range saved {
		extremes := new([4]Claim)
		for i, place := range s.Places {
			extremes[i] = claims[place]
		}
		e[classOf(&extremes[0], s.Status, s.Open)] = extremes
	}
	return e
}

// Fold is what a reader keeps of an evaluation's claims.
type Fold struct {
	// Kept says of each claim whether it stays.
	Kept     []bool
	Extremes Extremes
	// Guards has, by the number of each name, one more than the highest clock of an extreme in its group, or 0.
	// A new claim changes no extreme unless it has one of those names, and a lower clock.
	Guards []uint64
	// Lost has the enrolments of which a former extreme has left its class, so that an omitted claim may be next in line.
	Lost []uint32
}

// Fold picks the claims that give the same numbers as all do. They must be whole groups, and include some former extremes.
// It keeps the claims that are wanted, and takes no new extremes from those.
func (r *Evaluation) Fold(former Extremes, wanted func(i int) bool, order Order) Fold {
	groups := r.groups()
	concluded, wasExtreme := make([]bool, len(groups.parent)), former.seqs()
	for i := range r.states {
		if r.claims[i].Derives() {
			concluded[groups.of[i]] = true
		}
	}
	f := Fold{Kept: make([]bool, len(r.states)), Extremes: Extremes{}, Guards: make([]uint64, len(groups.parent))}
	for i := range r.states {
		c, s := &r.claims[i], &r.states[i]
		// What happens in other findings can change a conclusion, and so its group, at any time.
		if !c.States() || c.Derives() || groups.of[i] != 0 && concluded[groups.of[i]] {
			f.Kept[i] = true
		} else if f.Kept[i] = wanted(i); wasExtreme[c.Seq] || !f.Kept[i] {
			f.Extremes.add(classOf(c, s.status, s.open), c, order)
		}
	}
	f.keepGroups(r.claims, groups)
	for of, was := range former {
		for place := range was {
			if now := f.Extremes[of]; now == nil || beats(&was[place], &now[place], place, order) {
				f.Lost = append(f.Lost, of.enrolment)
				break
			}
		}
	}
	return f
}

// keepGroups keeps the extremes, and the rest of each group of which any claim is kept. It fills in the guards.
func (f *Fold) keepGroups(claims []Claim, groups nameGroups) {
	kept, isExtreme := make([]bool, len(groups.parent)), f.Extremes.seqs()
	for i, group := range groups.of {
		if isExtreme[claims[i].Seq] {
			f.Kept[i], f.Guards[group] = true, max(f.Guards[group], claims[i].Clock+1)
		}
		kept[group] = kept[group] || f.Kept[i]
	}
	kept[0], f.Guards[0] = false, 0
	for i, group := range groups.of {
		f.Kept[i] = f.Kept[i] || kept[group]
	}
	for name := range f.Guards {
		f.Guards[name] = f.Guards[groups.find(uint32(name))]
	}
}

// nameGroups is a union-find structure of names. A group is known by one of its names, and a claim with none is in group 0.
type nameGroups struct {
	parent []uint32
	of     []uint32 // each claim's
}

func (g *nameGroups) find(name uint32) uint32 {
	for int(name) >= len(g.parent) {
		g.parent = append(g.parent, uint32(len(g.parent)))
	}
	for g.parent[name] != name {
		name, g.parent[name] = g.parent[name], g.parent[g.parent[name]]
	}
	return name
}

func (r *Evaluation) groups() nameGroups {
	g := nameGroups{parent: []uint32{0}, of: make([]uint32, len(r.states))}
	var names []uint32
	for i := range r.states {
		for _, name := range r.claims[i].AppendAllNames(names[:0], r.states[i].basis) {
			group := g.find(name)
			g.of[i] = cmp.Or(g.of[i], name)
			g.parent[group] = g.find(g.of[i])
		}
	}
	for i, name := range g.of {
		g.of[i] = g.find(name)
	}
	return g
}

// AppendAllNames appends the names by which a statement may bear on others. Only a conclusion has a basis.
func (c *Claim) AppendAllNames(names []uint32, basis *Basis) []uint32 {
	if c.States() {
		names = append(names, c.Run, c.Report, c.Key)
	}
	if basis != nil {
		for _, label := range basis.ties {
			names = append(names, label.Run, label.Report)
		}
	}
	return slices.DeleteFunc(names, func(name uint32) bool { return name == 0 })
}
