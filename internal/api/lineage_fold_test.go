package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/query"
)

// ancestry is a set of claims, resolved as far as folding needs.
type ancestry struct {
	claims map[claim.ID]query.Resolved
	reads  int
}

func newAncestry() *ancestry { return &ancestry{claims: make(map[claim.ID]query.Resolved)} }

func (a *ancestry) add(kind claim.Kind, parents ...claim.ID) claim.ID {
	id := claim.MakeID(uint64(1+len(a.claims)), [32]byte{})
	c := query.Resolved{ID: id, Kind: kind, Parents: parents, Source: id}
	if kind == claim.Relay {
		c.Source, c.Hops = a.claims[parents[0]].Source, a.claims[parents[0]].Hops+1
	}
	a.claims[id] = c
	return id
}

func (a *ancestry) chain(id claim.ID, length int, kinds ...claim.Kind) claim.ID {
	for i := range length {
		id = a.add(kinds[i%len(kinds)], id)
	}
	return id
}

func (a *ancestry) read(id claim.ID) (query.Resolved, error) {
	a.reads++
	return a.claims[id], nil
}

func (a *ancestry) fold(t rapid.TB, tip claim.ID) client.Lineage {
	t.Helper()
	lineage, err := foldLineage(context.Background(), a.read, tip)
	if err != nil {
		t.Fatal(err)
	}
	if len(lineage.Nodes) > maxLineageNodes || len(lineage.Links) > maxLineageLinks || a.reads > maxLineageReads+1025 {
		t.Fatalf("%d nodes and %d links after %d reads", len(lineage.Nodes), len(lineage.Links), a.reads)
	}
	return lineage
}

// roots is the plain walk.
func (a *ancestry) roots(id claim.ID) map[string]bool {
	roots, seen := make(map[string]bool), make(map[claim.ID]bool)
	for work := []claim.ID{id}; len(work) > 0; work = work[1:] {
		if c := a.claims[work[0]]; !seen[c.ID] {
			seen[c.ID], work = true, append(work, c.Parents...)
			if c.Kind == claim.Observe {
				roots[c.ID.String()] = true
			}
		}
	}
	return roots
}

func TestEachDrawnNodeReachesExactlyItsRootsUnlessCut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := newAncestry()
		ids := []claim.ID{a.add(claim.Observe)}
		for range rapid.IntRange(0, 250).Draw(t, "claims") {
			recent := rapid.SampledFrom(ids[max(0, len(ids)-5):])
			switch kind := rapid.SampledFrom([]claim.Kind{claim.Derive, claim.Relay, claim.Observe}).Draw(t, "kind"); kind {
			case claim.Observe:
				ids = append(ids, a.add(kind))
			case claim.Relay:
				ids = append(ids, a.add(kind, recent.Draw(t, "parent")))
			default:
				ids = append(ids, a.add(kind, rapid.SliceOfNDistinct(recent, 1, min(3, len(ids)), rapid.ID).Draw(t, "parents")...))
			}
		}
		lineage := a.fold(t, ids[len(ids)-1])
		reached, cut := make(map[string]map[string]bool), make(map[string]bool)
		for _, n := range slices.Backward(lineage.Nodes) {
			reached[n.ID], cut[n.ID] = make(map[string]bool), n.Cut
			if n.Kind == client.Observe {
				reached[n.ID][n.ID] = true
			}
			for _, l := range lineage.Links {
				if l.To == n.ID {
					maps.Copy(reached[n.ID], reached[l.From])
					cut[n.ID] = cut[n.ID] || cut[l.From]
				}
			}
			id, _ := claim.ParseID(n.ID)
			want, all := a.roots(id), a.roots(id)
			maps.Copy(all, reached[n.ID])
			if len(all) != len(want) || !cut[n.ID] && !maps.Equal(reached[n.ID], want) {
				t.Fatalf("%s reaches %v, want %v", n.ID, reached[n.ID], want)
			}
		}
		if tip := ids[len(ids)-1].String(); lineage.Nodes[0].ID != tip || lineage.Cut != cut[tip] {
			t.Fatalf("starts at %s; cut %v, want %v", lineage.Nodes[0].ID, lineage.Cut, cut[tip])
		}
	})
}

func TestRunsFoldIntoOneLink(t *testing.T) {
	echo := func(kind claim.Kind) func(*ancestry, claim.ID) claim.ID {
		return func(a *ancestry, root claim.ID) claim.ID {
			var ends []claim.ID
			for i := range 500 {
				ends = append(ends, a.add(kind, a.chain(root, i%3, claim.Relay)))
			}
			return a.add(claim.Derive, ends...)
		}
	}
	chain := func(kinds ...claim.Kind) func(*ancestry, claim.ID) claim.ID {
		return func(a *ancestry, root claim.ID) claim.ID { return a.chain(root, 10_000, kinds...) }
	}
	for _, c := range []struct {
		name         string
		build        func(*ancestry, claim.ID) claim.ID
		nodes, reads int
		want         paths
	}{
		{"an echo by relays", echo(claim.Relay), 2, 502, paths{500, 3, 0}},
		{"an echo by derivations", echo(claim.Derive), 5, 1502, paths{497, 2, 1}},
		{"a chain of relays", chain(claim.Relay), 2, 3, paths{1, 9999, 0}},
		{"a chain of derivations", chain(claim.Derive), 5, 10_001, paths{1, 0, 9996}},
		{"a chain of both", chain(claim.Relay, claim.Derive), 5, 10_001, paths{1, 4997, 4996}},
	} {
		a := newAncestry()
		root := a.add(claim.Observe)
		lineage := a.fold(t, c.build(a, root))
		isRun := func(l client.LineageLink) bool {
			return l.From == root.String() && paths{l.Paths, l.Relays, l.Derives} == c.want
		}
		if lineage.Cut || len(lineage.Nodes) != c.nodes || a.reads > c.reads || !slices.ContainsFunc(lineage.Links, isRun) {
			t.Errorf("%s: cut %v, %d nodes, %d reads, links %+v", c.name, lineage.Cut, len(lineage.Nodes), a.reads, lineage.Links)
		}
	}
}

func TestLargeLineagesSayThatTheyAreCut(t *testing.T) {
	for name, build := range map[string]func(*ancestry) claim.ID{
		"deep": func(a *ancestry) claim.ID { return a.chain(a.add(claim.Observe), 2*maxLineageReads, claim.Derive) },
		"wide": func(a *ancestry) claim.ID {
			roots := make([]claim.ID, 1024)
			for i := range roots {
				roots[i] = a.add(claim.Observe)
			}
			return a.add(claim.Derive, roots...)
		},
		"dense": func(a *ancestry) claim.ID {
			ids := []claim.ID{a.add(claim.Observe)}
			for range 40 {
				ids = append(ids, a.add(claim.Derive, slices.Clone(ids)...))
			}
			return ids[40]
		},
	} {
		a := newAncestry()
		lineage := a.fold(t, build(a))
		if !lineage.Cut || !slices.ContainsFunc(lineage.Nodes, func(n client.LineageNode) bool { return n.Cut }) {
			t.Errorf("%s: %d nodes, and not cut", name, len(lineage.Nodes))
		}
	}
}

func TestFoldingStopsWithItsCaller(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	a := newAncestry()
	if _, err := foldLineage(ctx, a.read, a.add(claim.Observe)); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
