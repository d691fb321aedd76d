package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

// A lineage is cut at whichever of these it meets first.
const (
	maxLineageNodes = 48
	maxLineageLinks = 120
	maxLineageReads = 25_000
	maxLineageBytes = 64 << 20 // of blocks read
)

// plainSteps is how many derivations are drawn that could have been folded into a link.
const plainSteps = 3

// paths describes the ways from one claim up to another, as a client.LineageLink does.
type paths struct{ width, relays, derives int }

func (p paths) beside(q paths) paths {
	return paths{p.width + q.width, max(p.relays, q.relays), max(p.derives, q.derives)}
}

// through joins p and q at a derivation, which it folds away.
func (p paths) through(q paths) paths {
	return paths{max(p.width, q.width), p.relays + q.relays, p.derives + q.derives + 1}
}

// A lineageFold visits a claim's ancestors newest first, jumping over relays. In that
// order a claim's turn comes after all that rest on it, so its links up are known.
type lineageFold struct {
	lineage client.Lineage
	queue   []claim.ID                 // sorted; met but not visited
	above   map[claim.ID]map[int]paths // for each queued claim, the drawn nodes that rest on it
	steps   int                        // foldable derivations drawn

	read         func(claim.ID) (query.Resolved, error)
	last         query.Resolved // in a chain, each claim is wanted twice in a row
	reads, bytes int
}

// foldLineage returns the lineage of an accepted claim, without Beyond and View.
func foldLineage(ctx context.Context, read func(claim.ID) (query.Resolved, error), tip claim.ID) (client.Lineage, error) {
	f := lineageFold{read: read, queue: []claim.ID{tip}, above: make(map[claim.ID]map[int]paths)}
	for len(f.queue) > 0 && f.reads < maxLineageReads && f.bytes < maxLineageBytes {
		if err := ctx.Err(); err != nil {
			return client.Lineage{}, err
		}
		id := f.queue[len(f.queue)-1]
		if len(f.lineage.Nodes) == maxLineageNodes || len(f.lineage.Links)+len(f.above[id]) > maxLineageLinks {
			break
		}
		f.queue = f.queue[:len(f.queue)-1]
		if err := f.visit(id); err != nil {
			return client.Lineage{}, err
		}
	}
	for _, nodes := range f.above {
		for node := range nodes {
			f.lineage.Cut, f.lineage.Nodes[node].Cut = true, true
		}
	}
	f.lineage.Count = f.lineage.Nodes[0].Count
	return f.lineage, nil
}

// visit draws a claim or, if one node rests on it and it on one claim, folds it into their link.
func (f *lineageFold) visit(id claim.ID) error {
	above := f.above[id]
	delete(f.above, id)
	c, err := f.claim(id)
	if err != nil {
		return err
	}
	sources, err := f.sources(c.Parents)
	if err != nil {
		return err
	}
	if len(above) == 1 && len(sources) == 1 {
		f.steps++
		if f.steps > plainSteps {
			node, upper := only(above)
			source, lower := only(sources)
			f.link(source, node, upper.through(lower))
			return nil
		}
	}
	f.draw(&c, above)
	for source, p := range sources {
		f.link(source, len(f.lineage.Nodes)-1, p)
	}
	return nil
}

func (f *lineageFold) draw(c *query.Resolved, above map[int]paths) {
	drawn := lineageNodeOf(c)
	f.lineage.Nodes = append(f.lineage.Nodes, drawn)
	for _, node := range slices.Sorted(maps.Keys(above)) {
		p := above[node]
		f.lineage.Links = append(f.lineage.Links, client.LineageLink{
			From: drawn.ID, To: f.lineage.Nodes[node].ID, Paths: p.width, Relays: p.relays, Derives: p.derives,
		})
	}
}

// sources groups parents by the nearest claim at or beneath each that is no relay.
func (f *lineageFold) sources(parents []claim.ID) (map[claim.ID]paths, error) {
	sources := make(map[claim.ID]paths)
	for _, id := range parents {
		parent, err := f.claim(id)
		if err != nil {
			return nil, err
		}
		p := paths{width: 1}
		if parent.Kind == claim.Relay {
			id, p.relays = parent.Source, parent.Hops
		}
		sources[id] = sources[id].beside(p)
	}
	return sources, nil
}

// link notes that a drawn node rests on source, and queues source if it is new.
func (f *lineageFold) link(source claim.ID, node int, p paths) {
	if i, queued := slices.BinarySearchFunc(f.queue, source, claim.ID.Compare); !queued {
		f.queue = slices.Insert(f.queue, i, source)
		f.above[source] = make(map[int]paths, 1)
	}
	f.above[source][node] = f.above[source][node].beside(p)
}

func (f *lineageFold) claim(id claim.ID) (_ query.Resolved, err error) {
	if f.last.ID != id {
		f.last, err = f.read(id)
		f.reads++
		f.bytes += len(f.last.Block.Payload)
	}
	return f.last, err
}

func only[K comparable, V any](m map[K]V) (key K, value V) {
	for key, value = range m {
		break
	}
	return key, value
}

// lineageNodeOf copies the text, which would otherwise keep the claim's whole block alive.
func lineageNodeOf(c *query.Resolved) client.LineageNode {
	return client.LineageNode{
		ID: c.ID.String(), Kind: client.Kind(c.Kind.String()), Agent: c.Agent, At: timeOf(c.At),
		Subject: strings.Clone(c.Subject), Summary: cmp.Or(strings.Clone(c.Verdict), fmt.Sprintf("%.200s", c.Body)), Count: c.Count,
		Revoked: c.Revoked, Retracted: c.Retracted, WithdrawnBy: client.Withdrawal(c.WithdrawnBy), Run: strings.Clone(c.Run), Withheld: c.Withheld,
		Copied: c.Why == query.Copied,
	}
}
