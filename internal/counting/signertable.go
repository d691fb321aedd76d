// Package counting holds the rules of the count: which origins have a standing
// claim in a finding, given its claims and the lab's records. It does no I/O, and
// its answers do not depend on the order in which claims are added.
//
// Enrolments are known here by small numbers that the caller assigns.
package counting

import (
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/lineage"
)

// SignerTable is what the lab's records say of each enrolment. It never changes.
// Sets of enrolments do not change either: a revocation only makes a new SignerTable.
type SignerTable struct {
	members []member
	nodes   []uint32 // for each enrolment, the first on its node
	digests []uint32 // and of its origin's name, which are far quicker to search than members
	// special is the enrolments that cannot be counted as bits: those that are
	// revoked, voided or unknown, or that share an origin.
	special     lineage.Set
	applied     uint64
	formerRules bool
	voids       bool // some enrolment has one
	moves       bool // some origin has enrolments on two nodes
	revocations bool // some enrolment is revoked or unknown
	// named has a naming for each held claim that a void names. The writer adds to it, but only claims that earlier readers lack.
	named *sync.Map
	// mostKeys is the most enrolments of any origin, and unknown those that have none.
	mostKeys, unknown int
}

type member struct {
	identity.Signer
	origin uint32 // the first enrolment with that name
}

// Enroller makes a SignerTable of ever more enrolments, without copying those before.
type Enroller struct {
	signerTable    SignerTable
	origins, nodes map[string]uint32
	keys           map[string]int
}

// NewEnroller starts a SignerTable that applies the first so many revocations and voids.
func NewEnroller(withdrawals uint64, formerRules bool) *Enroller {
	return &Enroller{SignerTable{named: new(sync.Map), applied: withdrawals, formerRules: formerRules}, map[string]uint32{}, map[string]uint32{}, map[string]int{}}
}

// Add numbers the next enrolment. One without an origin is never counted.
func (e *Enroller) Add(s identity.Signer) {
	c := &e.signerTable
	n := uint32(len(c.members))
	m := member{s, firstWith(e.origins, s.Origin, n)}
	c.nodes = append(c.nodes, firstWith(e.nodes, s.Node, n))
	c.moves = c.moves || c.nodes[m.origin] != c.nodes[n]
	c.revocations = c.revocations || s.RevokedAt != 0 || s.Origin == ""
	c.digests = append(c.digests, digestOf(s.Origin))
	c.members, c.voids = append(c.members, m), c.voids || len(s.Voids) > 0
	e.keys[s.Origin]++
	if s.Origin == "" {
		c.unknown++
	} else {
		c.mostKeys = max(c.mostKeys, e.keys[s.Origin])
	}
	if m.origin != n || s.RevokedAt != 0 || s.Origin == "" || len(s.Voids) > 0 {
		c.special = slices.Clone(c.special)
		c.special.Add(m.origin)
		c.special.Add(n)
	}
}

func digestOf(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

func firstWith(first map[string]uint32, name string, n uint32) uint32 {
	if earlier, ok := first[name]; ok {
		return earlier
	}
	first[name] = n
	return n
}

// SignerTable returns the enrolments so far.
func (e *Enroller) SignerTable() SignerTable { return e.signerTable }

// Applied returns how many revocations and voids the SignerTable applies, in the order
// in which this node learnt of them.
func (c *SignerTable) Applied() uint64 { return c.applied }

// FormerRules reports whether to count as labs did below identity.CountingLevel, which only a proof from then asks for. A conclusion then
// needs only roots that are not withdrawn, a run has the least time that any live claim gives it, and there are no open nodes or methods.
func (c *SignerTable) FormerRules() bool { return c.formerRules }

// AsOf returns the SignerTable as it was after fewer revocations and voids.
func (c *SignerTable) AsOf(withdrawals uint64) SignerTable {
	earlier := *c
	earlier.applied = withdrawals
	return earlier
}

// Len returns the number of enrolments.
func (c *SignerTable) Len() int { return len(c.members) }

// Name returns the name of an enrolment's origin.
func (c *SignerTable) Name(enrolment uint32) string { return c.members[enrolment].Origin }

// Node returns the name of the node that holds an enrolment's key.
func (c *SignerTable) Node(enrolment uint32) string { return c.members[enrolment].Node }

// Origin returns a number that all the enrolments of one origin share.
func (c *SignerTable) Origin(enrolment uint32) uint32 { return c.members[enrolment].origin }

// Enrolments returns an origin's enrolments in ascending order.
func (c *SignerTable) Enrolments(name string) (found []uint32) {
	sought := digestOf(name)
	for i, digest := range c.digests {
		if digest == sought && c.members[i].Origin == name {
			found = append(found, uint32(i))
		}
	}
	return found
}

// Revoked reports whether what an enrolment signed counts for nothing.
func (c *SignerTable) Revoked(enrolment uint32) bool {
	m := &c.members[enrolment]
	return m.Origin == "" || m.RevokedAt != 0 && m.RevokedAt <= c.applied
}

// Differs reports whether another SignerTable of the same records applies one for an enrolment that this does not.
func (c *SignerTable) Differs(other *SignerTable, enrolment uint32) bool {
	return c.Revoked(enrolment) != other.Revoked(enrolment) || slices.ContainsFunc(c.members[enrolment].Voids, func(v identity.Void) bool {
		return c.applied < v.Position && v.Position <= other.applied
	})
}

// SaysTheSame reports whether another SignerTable, of any records, treats an enrolment's claims as this one does.
func (c *SignerTable) SaysTheSame(other *SignerTable, enrolment uint32) bool {
	if int(enrolment) >= other.Len() || c.Name(enrolment) != other.Name(enrolment) || c.Revoked(enrolment) != other.Revoked(enrolment) {
		return false
	}
	return c.voidsApplied(enrolment) == other.voidsApplied(enrolment)
}

// voidsApplied counts an enrolment's voids, which only ever grow in number.
func (c *SignerTable) voidsApplied(enrolment uint32) (n int) {
	for _, v := range c.members[enrolment].Voids {
		if v.Position <= c.applied {
			n++
		}
	}
	return n
}

// AnyVoided reports whether MayBeVoided is true of any member of a set.
func (c *SignerTable) AnyVoided(set lineage.Set, first, last uint64) (found bool) {
	c.eachSpecial(set, func(enrolment uint32) { found = found || c.MayBeVoided(enrolment, first, last) })
	return found
}

// Plain reports whether every set counts as many origins as it has enrolments.
func (c *SignerTable) Plain() bool { return len(c.special) == 0 }

// HasVoids reports whether any enrolment may be voided.
func (c *SignerTable) HasVoids() bool { return c.voids }

// HasVoidsOf is HasVoids for one origin.
func (c *SignerTable) HasVoidsOf(name string) bool {
	return c.voids && slices.ContainsFunc(c.Enrolments(name), func(enrolment uint32) bool { return len(c.members[enrolment].Voids) > 0 })
}

// HasRevocations reports whether any enrolment may be revoked.
func (c *SignerTable) HasRevocations() bool { return c.revocations }

// HasMoves reports whether any origin has enrolments on two nodes.
func (c *SignerTable) HasMoves() bool { return c.moves }

// AnyMoved reports whether some origin has unrevoked members of a set on two nodes.
func (c *SignerTable) AnyMoved(set lineage.Set) (moved bool) {
	if !c.moves {
		return false
	}
	nodes := map[uint32]uint32{}
	c.eachSpecial(set, func(enrolment uint32) {
		if !c.Revoked(enrolment) {
			node, seen := nodes[c.Origin(enrolment)]
			moved, nodes[c.Origin(enrolment)] = moved || seen && node != c.nodes[enrolment], c.nodes[enrolment]
		}
	})
	return moved
}

// Count returns the distinct origins of a set's unrevoked members.
func (c *SignerTable) Count(set lineage.Set) int {
	count := set.Len()
	var origins lineage.Set
	c.eachSpecial(set, func(enrolment uint32) {
		count--
		if !c.Revoked(enrolment) {
			origins.Add(c.Origin(enrolment))
		}
	})
	return count + origins.Len()
}

// Nodes returns the distinct nodes of a set's unrevoked members.
func (c *SignerTable) Nodes(set lineage.Set) int {
	nodes := make(lineage.Set, len(set))
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			enrolment := uint32(i*64 + bits.TrailingZeros64(word))
			node := c.nodes[enrolment]
			if !c.special.Has(enrolment) || !c.Revoked(enrolment) {
				nodes[node/64] |= 1 << (node % 64)
			}
		}
	}
	return nodes.Len()
}

func (c *SignerTable) eachSpecial(set lineage.Set, fn func(enrolment uint32)) {
	for i := range min(len(set), len(c.special)) {
		for word := set[i] & c.special[i]; word != 0; word &= word - 1 {
			fn(uint32(i*64 + bits.TrailingZeros64(word)))
		}
	}
}

// Honours reports whether a retraction withdraws anything.
func (c *SignerTable) Honours(r *Claim) bool {
	return !c.Revoked(r.Enrolment) && !c.Voided(r.Seq, r.Enrolment, r.At) && c.Origin(r.Enrolment) == c.Origin(r.Target)
}

// Special is false of an enrolment that is its origin's only one, and of which no record withdraws anything.
func (c *SignerTable) Special(enrolment uint32) bool { return c.special.Has(enrolment) }

// AllOf reports whether every member of a set is of an enrolment's origin.
func (c *SignerTable) AllOf(set lineage.Set, enrolment uint32) bool {
	for member := range set.All() {
		if c.Origin(member) != c.Origin(enrolment) {
			return false
		}
	}
	return true
}

// MostKeys returns the most enrolments that could be of one origin.
func (c *SignerTable) MostKeys() int { return c.mostKeys + c.unknown }

// Group tells whether some enrolments are of one origin, in a way that no later record can prove wrong.
type Group struct {
	Several     bool // they are not
	Guessed     bool // the origin of one is not known yet
	signerTable *SignerTable
	origin      uint32 // plus 1
}

// NewGroup returns a Group of no enrolments.
func (c *SignerTable) NewGroup() Group { return Group{signerTable: c} }

// Add puts an enrolment in the group.
func (g *Group) Add(enrolment uint32) {
	if m := &g.signerTable.members[enrolment]; m.Origin == "" {
		g.Guessed = true
	} else {
		g.origin, g.Several = m.origin+1, g.Several || g.origin != 0 && g.origin != m.origin+1
	}
}
