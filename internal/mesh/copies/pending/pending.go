// Package pending looks after the claims that wait for a parent, which no pull carries. An Audit keeps a second copy of
// each, a Reclaim fetches those back after a loss, and an Inquiry finds out which of them their own nodes no longer have.
// A Gathering brings them together, so that a chain is released at once.
package pending

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

// Store is the part of the store that holds pending claims.
type Store interface {
	peers.Store
	ScanPool(from uint32, visit func(store.Pooled) bool) (next uint32, err error)
	Outlived(ids []claim.ID) []claim.ID
	Unexplained(ids []claim.ID) []claim.ID
	DiscardCopies(ids []claim.ID)
}

// Host is what they need of the rest of the protocol.
type Host interface {
	peers.Host
	// ProcessOf is that of package health.
	ProcessOf(key uint64) uint64
	// Root is that of package tree.
	Root() *identity.Node
}

// node is what all of them work with. own is that of package cuts.
type node struct {
	links *links.Table
	peers *peers.Set
	store Store
	own   func() retention.Cut
}

// New returns a node's Audit, Reclaim and Gathering. found is told of the claims that come back, which have yet to be vouched for.
func New(t *links.Table, set *peers.Set, s Store, host Host, found func(claims uint64)) (*Audit, *Reclaim, *Gathering) {
	n := node{t, set, s, host.Own}
	audit := &Audit{node: n, absence: absence{links: t, host: host, startedAt: t.Now()}, Inquiry: newInquiry(n, host)}
	return audit, &Reclaim{node: n, found: found, called: map[string]bool{}}, &Gathering{node: n, host: host}
}
