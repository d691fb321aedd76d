// Package expiry holds the rules of what a node keeps: where its horizon is, which
// older claims stay, and which it takes from a peer. It does no I/O and reads no clock.
package expiry

import (
	"math"
	"slices"
	"sort"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
)

// Now returns the time by which a node judges age: its own clock, or the median of
// that and its peers' if that is earlier. So it takes two wrong clocks to make it late.
func Now(own uint64, peers []uint64) uint64 {
	clocks := append(slices.Clone(peers), own)
	slices.Sort(clocks)
	return min(own, clocks[(len(clocks)-1)/2])
}

// Counter returns how many of a node's claims have a clock below one, which is never 0.
type Counter func(before uint64) uint64

// Horizon returns the latest multiple of the policy's step that is AtLeast before now, and
// has its number of Claims between it and now. It is never below least, the last that the
// same policy gave. It is 0 if there is none.
func Horizon(p identity.Retention, now, least uint64, count Counter) uint64 {
	step, dated := uint64(p.Step.Microseconds()), count(now+1)
	latest := now - min(now, uint64(p.AtLeast.Microseconds()))
	allows := func(steps int) bool {
		h := least + uint64(steps)*step
		return h <= latest && dated-count(h) >= p.Claims
	}
	if dated < p.Claims || !allows(1) {
		return least
	}
	return least + step*uint64(sort.Search(int((latest-least)/step), func(i int) bool { return !allows(i + 1) }))
}

// A collection goes over all that a node holds, so it waits until one claim in this many has come of age.
const worthShare = 10

// Next returns the horizon to collect to, which may be the last again. Allowed is what Horizon gave, and held is how many claims
// it counted. A node goes as far as a peer has, so that all are soon alike, and further only if that is worth its while.
func Next(p identity.Retention, last, allowed, held uint64, peers []Collection, count Counter) uint64 {
	for _, peer := range peers {
		if theirs := peer.Vouches(p); theirs <= allowed {
			last = max(last, theirs)
		}
	}
	if last == 0 || last < allowed && (count(allowed)-count(last))*worthShare >= held {
		return allowed
	}
	return last
}

// Collection is the last that a node has completed. The zero value is none.
type Collection struct {
	Policy  identity.Retention
	Horizon uint64
	// Digest is of the claims before Horizon that it left, and Since counts the old ones that the node has taken since.
	Digest, Since uint64
}

// Vouches returns the horizon under which a peer that follows a policy may take it that
// this node keeps what it holds. The peer takes no claim from before a later one of its own.
func (c Collection) Vouches(policy identity.Retention) uint64 {
	if c.Policy != policy {
		return 0
	}
	return c.Horizon
}

// MayLack reports whether a peer that has collected just as far may hold old claims that this node does not. It then takes them.
func (c Collection) MayLack(peer Collection) bool {
	return c.Policy == peer.Policy && c.Horizon == peer.Horizon && (c.Digest != peer.Digest || peer.Since > 0)
}

// Offer is an old claim that a peer should take if its floor is no later than Until, or if it holds the Finding.
type Offer struct {
	ID      claim.ID
	Finding claim.FindingID
	Until   uint64
}

// ForGood is the Until of a retraction, and of a claim in a pinned finding.
const ForGood = math.MaxUint64

// Cursor is where a search for such claims has got to. It goes down the retractions' ids until Below is zero, and then up the seqs.
type Cursor struct {
	Below claim.ID
	Seq   uint64
}

// Taken says that a node has had all that lasts among those of a peer's claims that are before both a seq and a clock.
type Taken struct{ Seq, Clock uint64 }
