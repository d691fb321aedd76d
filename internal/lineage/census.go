package lineage

import (
	"maps"
	"math/bits"
	"slices"
)

// Census turns sets of enrolments into counts of origins. Sets never change;
// a revocation changes only the Census.
//
// Revocations are numbered from 1 in the order in which a node learns of them.
// An argument named asOf says how many of them to heed.
type Census struct {
	enrolments []enrolment
	byOrigin   map[string][]uint32
	irregular  Set // revoked, or sharing an origin: these cannot be counted as bits
}

type enrolment struct {
	origin    string
	revokedAt uint64
}

// Add numbers the next enrolment. revokedAt is the first revocation that covers
// it, or 0. An enrolment without an origin is never counted.
func (c *Census) Add(origin string, revokedAt uint64) {
	if c.byOrigin == nil {
		c.byOrigin = make(map[string][]uint32)
	}
	n := uint32(len(c.enrolments))
	c.enrolments = append(c.enrolments, enrolment{origin, revokedAt})
	c.byOrigin[origin] = append(c.byOrigin[origin], n)
	if namesakes := c.byOrigin[origin]; len(namesakes) > 1 || revokedAt != 0 || origin == "" {
		c.irregular.Add(namesakes[0])
		c.irregular.Add(n)
	}
}

// Origin returns an enrolment's origin, and whether its observations count.
func (c *Census) Origin(n uint32, asOf uint64) (origin string, counted bool) {
	e := c.enrolments[n]
	return e.origin, e.origin != "" && (e.revokedAt == 0 || e.revokedAt > asOf)
}

// Enrolments returns an origin's enrolments in ascending order. The caller must not change them.
func (c *Census) Enrolments(origin string) []uint32 { return c.byOrigin[origin] }

// Count returns the number of distinct origins among the unrevoked members.
func (c *Census) Count(members Set, asOf uint64) int {
	count := 0
	origins := make(map[string]bool)
	for i, word := range members {
		var irregular uint64
		if i < len(c.irregular) {
			irregular = word & c.irregular[i]
		}
		count += bits.OnesCount64(word &^ irregular)
		for ; irregular != 0; irregular &= irregular - 1 {
			if origin, counted := c.Origin(uint32(i*64+bits.TrailingZeros64(irregular)), asOf); counted {
				origins[origin] = true
			}
		}
	}
	return count + len(origins)
}

// Clone returns a copy that later calls of Add leave alone.
func (c *Census) Clone() *Census {
	return &Census{slices.Clip(c.enrolments), maps.Clone(c.byOrigin), slices.Clone(c.irregular)}
}
