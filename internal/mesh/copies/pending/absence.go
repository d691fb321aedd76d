package pending

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/links"
)

// A node is away once it has given no sign for awayAfter, which outlasts a restart. That is looked at every absencePoll.
const awayAfter, absencePoll = 10 * time.Second, time.Second

// absence finds the nodes that are away, and so cannot look after their own pending claims.
type absence struct {
	links *links.Table
	host  peers.Host
	// This process has listened since startedAt.
	startedAt, polledAt time.Duration
	// taken is what take last returned, and more is set once another node is away too.
	taken map[string]bool
	more  bool
}

// take returns their names.
func (a *absence) take() map[string]bool {
	a.taken, a.more = map[string]bool{}, false
	a.each(func(name string) { a.taken[name] = true })
	return a.taken
}

// grown reports whether any has gone away since then.
func (a *absence) grown() bool {
	if now := a.links.Now(); now >= a.polledAt+absencePoll {
		a.polledAt = now
		a.each(func(name string) { a.more = a.more || !a.taken[name] })
	}
	return a.more
}

func (a *absence) each(visit func(name string)) {
	r, members := a.links.Roster(), a.host.Members()
	for rank := range r.Nodes {
		n := &r.Nodes[rank]
		if rank != r.Rank && !n.Ephemeral && !members.Has(rank) && a.links.Now() >= max(a.startedAt, a.host.Watermark(n))+awayAfter {
			visit(n.Name)
		}
	}
}
