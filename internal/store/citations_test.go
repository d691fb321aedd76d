package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

var neverMade = claim.MakeID(7, [32]byte{7})

// concern makes some statements about an old claim, a new one, and one that nobody holds.
func (w *world) concern(c *claim.Claim) {
	if n := len(w.claims); n%5 == 4 && c.Kind.States() {
		c.About = []claim.ID{w.claims[n/32].id, w.claims[n-1].id, neverMade}[:1+n%3]
	}
}

// checkCitations asks what is on and about some claims, held or not, alone and with other filters.
func (w *world) checkCitations(s *Store, accepted, pending []*made) {
	defer func(rng *rand.Rand) { w.rng = rng }(w.rng)
	w.rng = rand.New(rand.NewPCG(uint64(len(accepted)), uint64(len(pending))))
	for range 20 {
		like := pick(w.rng, pick(w.rng, accepted, w.claims)...)
		on, about := pick(w.rng, append(slices.Clip(like.Parents), like.id)...), pick(w.rng, append(slices.Clip(like.About), neverMade)...)
		q := pick(w.rng, ClaimQuery{On: &on}, ClaimQuery{On: &on}, ClaimQuery{About: &about}, ClaimQuery{On: &on, About: &about})
		q.Agent, q.Finding = pick(w.rng, "", "", "", like.by.Origin), pick(w.rng, nil, nil, nil, new(findingOf(like)))
		among := accepted
		if slices.Contains(pending, like) {
			among, q.Pending, q.Finding = pending, true, nil
		}
		w.checkList(s, q, slices.DeleteFunc(slices.Clone(among), func(m *made) bool {
			return q.On != nil && !slices.Contains(m.Parents, on) || q.About != nil && !slices.Contains(m.About, about) ||
				q.Agent != "" && m.by.Origin != q.Agent || q.Finding != nil && findingOf(m) != *q.Finding
		}))
	}
}

func TestEveryChildIsFoundAcrossSheetsAndRestarts(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 13,000 claims for a page to have two sheets")
	}
	t.Parallel()
	w := newWorld(t, 1, 3)
	roots := []*made{w.observe(0, "a"), w.observe(1, "b")}
	children := map[*made][]*made{}
	for len(w.claims) < 13_000 {
		parent := w.claims[len(w.claims)-1]
		if len(w.claims)%64 < 2 || len(w.claims)%64 == 63 { // on both sides of each sheet's edge
			parent = pick(w.rng, roots...)
		}
		children[parent] = append(children[parent], w.relay(2, parent))
	}
	options := Options{FS: disktest.New(), Dir: "data", Signers: w}
	s := open(t, options)
	for some := range slices.Chunk(w.claims, 3000) {
		ingest(t, s, some...)
		must(t, s.Close())
		s = open(t, options)
	}
	for _, parent := range append(roots, w.claims[4094], w.claims[8193], w.claims[12_500]) {
		w.checkList(s, ClaimQuery{On: &parent.id}, children[parent])
	}
}
