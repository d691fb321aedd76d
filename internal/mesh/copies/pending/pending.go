// Package pending looks after the claims that wait for a parent, which no pull carries. An Audit keeps a second copy of
// each, a Reclaim fetches those back after a loss, and an Inquiry ends those whose claims have expired.
package pending

import (
	"tallowreach.example/echomem/claim"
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
	DiscardCopies(ids []claim.ID)
}

// node is what all three work with. own is that of package cuts.
type node struct {
	links *links.Table
	peers *peers.Set
	store Store
	own   func() retention.Cut
}

// New returns a node's Audit and its Reclaim. found is told of the claims that come back, which have yet to be vouched for.
func New(t *links.Table, set *peers.Set, s Store, host peers.Host, found func(claims uint64)) (*Audit, *Reclaim) {
	n := node{t, set, s, host.Own}
	audit := &Audit{node: n, absence: absence{links: t, host: host, startedAt: t.Now()}, Inquiry: Inquiry{node: n}}
	return audit, &Reclaim{node: n, found: found, called: map[string]bool{}}
}
