package query

import (
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// An agent may run the same hundred jobs again and again, and conclude each time from a few of its earlier claims. Each conclusion
// then has thousands of roots, and to walk them for each costs their square. But most are alike: they have the same finding and
// run, and fare the same. So a conclusion's basis follows from the kinds of its roots, and those from the kinds beneath its parents.

// rootKinds is what an evaluation has worked out about one origin's roots. It is good for as long as a long walk is.
type rootKinds struct {
	// walked counts the anchors and roots that walks have gone over from nothing. The rest is not worth making until that is high.
	walked int

	kinds    []counting.Root // without the times of those that have no run
	numbers  map[counting.Root]uint32
	sets     map[string]*kindSet
	beneath  map[lineage.Anchor]kindsBeneath
	findings map[uint64]bool // of the roots with runs
	size     int             // in units of walks.remembered
}

// kindSet is the numbers of some kinds, in order. Equal sets are one value.
type kindSet struct {
	numbers []uint32
	// These are set once a conclusion has had the set.
	basis     *counting.Basis
	anyCopied bool
}

// kindsBeneath is the kinds of the roots beneath an anchor, and the Newest of the sound ones with no run. The zero value has none.
type kindsBeneath struct {
	*kindSet
	newest uint64
}

// These stand for the sets that have too many runs to stand, and for the others that are too large to keep.
var overloadedKinds, unlistedKinds = new(kindSet), new(kindSet)

// A set has at most mostKinds, and no new one is made once an origin's take about 96 times mostKindsSize bytes.
const mostKinds, mostKindsSize = 4 * counting.MostRuns, 1 << 18

func (k *rootKinds) ofRoot(root counting.Root) (b kindsBeneath) {
	if root.Run != 0 {
		k.findings[root.Finding] = true
	} else if !root.Withdrawn && !root.Copied {
		b.newest = root.Tested
	}
	if root.Tested = 0; root.Run == 0 || root.Void {
		root.Times = [2]uint64{}
	}
	number, known := k.numbers[root]
	if !known {
		number = uint32(len(k.kinds))
		k.numbers[root], k.kinds, k.size = number, append(k.kinds, root), k.size+2
	}
	b.kindSet = k.setOf([]uint32{number})
	return b
}

func (k *rootKinds) join(a, b kindsBeneath) kindsBeneath {
	joined := kindsBeneath{newest: counting.Newest(a.newest, b.newest)}
	switch {
	case a.kindSet == nil || a.kindSet == b.kindSet:
		joined.kindSet = b.kindSet
	case a.kindSet == overloadedKinds || b.kindSet == overloadedKinds:
		joined.kindSet = overloadedKinds
	case a.kindSet == unlistedKinds || b.kindSet == unlistedKinds:
		joined.kindSet = unlistedKinds
	default:
		joined.kindSet = k.setOf(union(a.numbers, b.numbers))
	}
	return joined
}

// union merges two sorted lists, and leaves out repeats.
func union(a, b []uint32) []uint32 {
	merged := make([]uint32, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		least := min(a[0], b[0])
		merged, a, b = append(merged, least), a[Bit(a[0] == least):], b[Bit(b[0] == least):]
	}
	return append(append(merged, a...), b...)
}

func (k *rootKinds) setOf(numbers []uint32) *kindSet {
	key, _ := binary.Append(nil, binary.LittleEndian, numbers) // the size is fixed
	switch set := k.sets[string(key)]; {
	case set != nil:
		return set
	case k.overloads(numbers):
		return overloadedKinds
	case len(numbers) > mostKinds || k.size > mostKindsSize:
		return unlistedKinds
	}
	set := &kindSet{numbers: slices.Clone(numbers)}
	k.sets[string(key)], k.size = set, k.size+1+len(numbers)/12
	return set
}

func (k *rootKinds) overloads(numbers []uint32) bool {
	if len(numbers) <= counting.MostRuns {
		return false
	}
	labels := make(map[counting.Label]bool, len(numbers))
	for _, number := range numbers {
		if root := &k.kinds[number]; root.Run != 0 {
			labels[root.Label] = true
		}
	}
	return len(labels) > counting.MostRuns
}

// basisByKinds is walkRoots by the kinds of the roots. It returns nil if those are too many.
func (w *walks) basisByKinds(withdrawals *withdrawals, runs *runNames, k *rootKinds, anchor lineage.Anchor) (_ *counting.Basis, anyCopied bool, _ error) {
	if k.beneath == nil {
		k.numbers, k.sets, k.beneath, k.findings = map[counting.Root]uint32{}, map[string]*kindSet{}, map[lineage.Anchor]kindsBeneath{}, map[uint64]bool{}
	}
	hadSize, hadAnchors := k.size, len(k.beneath)
	ofRoot := func(seq uint64) (kindsBeneath, error) {
		root, err := withdrawals.root(seq, runs)
		return k.ofRoot(root), err
	}
	all, err := lineage.Fold(&withdrawals.Index.Graph, anchor, k.beneath, ofRoot, k.join)
	k.size += len(k.beneath) - hadAnchors
	w.remembered += k.size - hadSize
	switch {
	case err != nil:
		return counting.NotOwn, false, err
	case all.kindSet == unlistedKinds:
		return nil, false, nil
	case all.kindSet == overloadedKinds:
		return counting.TooManyRuns, false, nil
	case all.basis == nil:
		f := &w.footing
		f.Reset()
		for _, number := range all.numbers {
			if root := k.kinds[number]; f.Add(root) && root.Run != 0 {
				w.judgedIn = marked(w.judgedIn, root.Finding)
			}
		}
		all.basis, all.anyCopied = f.Basis(runs.compare), f.AnyCopied
	}
	return all.basis.Dated(all.newest), all.anyCopied, nil
}

// kindsOf returns those of an origin's roots.
func (w *walks) kindsOf(origin uint32) *rootKinds {
	if w.kinds == nil {
		w.kinds = map[uint32]*rootKinds{}
	}
	if w.kinds[origin] == nil {
		w.kinds[origin] = new(rootKinds)
	}
	return w.kinds[origin]
}

// forgetKindsIn forgets the origins that have a root with a run in a finding.
func (w *walks) forgetKindsIn(finding uint64) {
	for origin, k := range w.kinds {
		if k.findings[finding] {
			w.forget(origin)
		}
	}
}
