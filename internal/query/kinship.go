package query

import (
	"cmp"
	"slices"
	"sort"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// kinship says how far a change can spread among one finding's claims. A group is the runs and reports that its
// observations connect, and is known by one of their numbers. No observation bears on one of another group.
type kinship struct {
	// towards leads from a name to its group's, and origins has those with an observation in each group.
	towards map[uint32]uint32
	origins map[uint32][]uint32
	// withRuns has the places of each origin's observations that have a run.
	withRuns map[uint32][]int
	// repeats has the seqs of the claims that came with a name which was known, and users the origins that have given each name.
	repeats map[uint64]bool
	users   map[uint32][]uint32

	// sharedFrom is 0, or one more than the seq of the first claim that gave another origin's name.
	sharedFrom uint64
	// loans leads from the origin of a derivation to that of its roots, which may conclude from it.
	loans []bond
	// retractions and observations have the seqs of those claims, if the latter have runs.
	retractions, observations []uint64
}

// bond is a claim by which one origin bears on another.
type bond struct {
	seq      uint64
	from, to uint32
}

func bondsBelow(bonds []bond, end uint64) []bond {
	return bonds[:sort.Search(len(bonds), func(i int) bool { return bonds[i].seq >= end })]
}

func with(set []uint32, member uint32) []uint32 {
	if at, found := slices.BinarySearch(set, member); !found {
		return slices.Insert(set, at, member)
	}
	return set
}

// link takes in an observation with a run.
func (k *kinship) link(origin uint32, place int, c *counting.Claim) {
	if k.towards == nil {
		k.towards, k.origins, k.withRuns = map[uint32]uint32{}, map[uint32][]uint32{}, map[uint32][]int{}
		k.users = map[uint32][]uint32{}
	}
	k.withRuns[origin], k.observations = append(k.withRuns[origin], place), append(k.observations, c.Seq)
	group, other := k.group(c.Run), k.group(cmp.Or(c.Report, c.Run))
	if len(k.origins[other]) > len(k.origins[group]) {
		group, other = other, group
	}
	if other != group {
		for _, member := range k.origins[other] {
			k.origins[group] = with(k.origins[group], member)
		}
		k.towards[other] = group
		delete(k.origins, other)
	}
	k.origins[group] = with(k.origins[group], origin)
	for _, name := range [...]uint32{c.Run, cmp.Or(c.Report, c.Run)} {
		users := k.users[name]
		if _, found := slices.BinarySearch(users, origin); !found && len(users) > 0 {
			k.sharedFrom = cmp.Or(k.sharedFrom, c.Seq+1)
		}
		k.users[name] = with(users, origin)
	}
}

func (k *kinship) group(name uint32) uint32 {
	for k.towards[name] != 0 {
		next := cmp.Or(k.towards[k.towards[name]], k.towards[name])
		k.towards[name], name = next, next
	}
	return name
}

// sharedBelow reports whether two origins have given one name, among the claims below a seq.
func (k *kinship) sharedBelow(end uint64) bool { return k.sharedFrom != 0 && k.sharedFrom <= end }

// reachesAny is false of a claim that cannot have changed another as it came.
func (k *kinship) reachesAny(seq uint64) bool {
	_, retracts := slices.BinarySearch(k.retractions, seq)
	return retracts || k.repeats[seq]
}

func (k *kinship) withLenders(origins lineage.Set, origin uint32, end uint64) lineage.Set {
	for _, b := range bondsBelow(k.loans, end) {
		if b.from == origin {
			origins.Add(b.to)
		}
	}
	return origins
}

// disputes counts the claims below a seq by which an observation can become a copy, or cease to be one. It is 0 until origins share a name.
func (k *kinship) disputes(end uint64) int {
	retractions, _ := slices.BinarySearch(k.retractions, end)
	observations, _ := slices.BinarySearch(k.observations, end)
	return (observations + retractions) * Bit(k.sharedBelow(end))
}
