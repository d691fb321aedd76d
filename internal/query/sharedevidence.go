package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
)

// SharedEvidence is one URI or one hash, and the origins that all gave it.
type SharedEvidence struct {
	claim.Evidence
	Origins []string
	// Withheld says that one of them gave it in a withheld claim. Evidence is then empty.
	Withheld bool
}

// sharing is the origins that gave the same URI or hash.
type sharing struct {
	origins []uint32
	first   piece
	isHash  bool
	hidden  bool // one of its pieces is
}

func (s *sharing) holds(other *sharing) bool {
	return !slices.ContainsFunc(other.origins, func(origin uint32) bool {
		_, found := slices.BinarySearch(s.origins, origin)
		return !found
	})
}

// sharings groups the pieces that different origins gave, the most shared first.
func (d *Weighing) sharings(pieces []piece, isHidden func(piece) bool) (shared []*sharing) {
	const several = ^uint32(0)
	originOf := func(p *piece) uint32 { return d.OriginOf(p.claim) }
	gave := map[likeness]uint32{}
	for _, p := range pieces {
		p.eachLikeness(d.claims[p.claim].Run, func(l likeness) {
			if giver, ok := gave[l]; ok && giver != originOf(&p) {
				gave[l] = several
			} else {
				gave[l] = originOf(&p)
			}
		})
	}
	groups := map[likeness]*sharing{}
	join := func(l likeness, p piece) {
		if groups[l] == nil {
			groups[l] = &sharing{first: p, isHash: l.kind == byHash}
			shared = append(shared, groups[l])
		}
		groups[l].origins = append(groups[l].origins, originOf(&p))
		groups[l].hidden = groups[l].hidden || isHidden(p)
	}
	for _, p := range pieces {
		run, byURI, byItsHash := d.claims[p.claim].Run, false, gave[likeness{digest: p.hash}] == several
		p.eachSameByURI(run, func(l likeness) {
			giver, ok := gave[l]
			byURI = byURI || ok && giver != originOf(&p)
		})
		_, bare := gave[likeness{p.uri, 0, byBareURI}]
		if _, hashed := gave[likeness{p.uri, 0, byHashedURI}]; bare || hashed {
			run = 0 // a claim without a run joins those of all runs
		}
		if byURI {
			join(likeness{p.uri, run, byBareURI}, p)
		}
		if byItsHash && p.uri != 0 {
			join(likeness{p.uri ^ p.hash<<1, 0, byBoth}, p)
		}
		if byItsHash {
			join(likeness{digest: p.hash}, p)
		}
	}
	for _, s := range shared {
		slices.Sort(s.origins)
		s.origins = slices.Compact(s.origins)
	}
	slices.SortStableFunc(shared, mostSharedFirst)
	largest := map[uint64]*sharing{} // for each URI
	return slices.DeleteFunc(shared, func(s *sharing) bool {
		if s.isHash || len(s.origins) < 2 {
			return len(s.origins) < 2
		}
		largest[s.first.uri] = cmp.Or(largest[s.first.uri], s)
		return largest[s.first.uri] != s && largest[s.first.uri].holds(s)
	})
}

// findShared groups what the witnesses share in the open, and adds each group of origins that shares something withheld.
func (d *Weighing) findShared(hidden hidden, isWitness func(i int) bool) ([]*sharing, error) {
	pieces, err := d.allPieces()
	if err == nil && d.vast {
		pieces, err = d.sampleOfWitnesses(isWitness)
	}
	var repeated []piece
	for _, p := range pieces {
		if p.repeated && isWitness(int(p.claim)) {
			repeated = append(repeated, p)
		}
	}
	// The groups come in the order of their first pieces, which must be the same on every node.
	order := d.v.Order(&err)
	slices.SortFunc(repeated, func(a, b piece) int {
		return cmp.Or(order(&d.claims[a.claim], &d.claims[b.claim]), cmp.Compare(a.place, b.place))
	})
	isHidden := func(p piece) bool { return hidden.seqs[d.claims[p.claim].Seq] }
	shared := d.sharings(repeated, isHidden)
	if !slices.ContainsFunc(repeated, isHidden) {
		return shared, err
	}
	listed := map[string]bool{}
	shared = slices.DeleteFunc(shared, func(s *sharing) bool {
		if origins := fmt.Sprint(s.origins); s.hidden && !listed[origins] {
			listed[origins] = true
			return false
		}
		return true
	})
	shared = append(d.sharings(slices.DeleteFunc(repeated, isHidden), isHidden), shared...)
	slices.SortStableFunc(shared, mostSharedFirst)
	return shared, err
}

func mostSharedFirst(a, b *sharing) int { return cmp.Compare(len(b.origins), len(a.origins)) }

// SharedEvidence returns what the witnesses share, and whether they may share more.
func (d *Weighing) SharedEvidence(limit int, isWitness func(i int) bool) (list []SharedEvidence, more bool, err error) {
	const mostBytes = 1 << 20
	v := d.v
	hidden, err := v.hidden()
	if asked := [3]uint64{d.statuses[0], d.statuses[1], uint64(len(hidden.seqs))}; d.sharedAsked != asked && err == nil {
		var shared []*sharing
		if shared, err = d.findShared(hidden, isWitness); err == nil {
			d.shared, d.sharedAsked = shared, asked
		}
	}
	if err != nil {
		return nil, false, err
	}
	bytes := 0
	for _, s := range d.shared {
		if len(list) == limit || bytes > mostBytes {
			return list, true, nil
		}
		h, loadErr := v.load(d.claims[s.first.claim].Seq)
		if loadErr != nil {
			return nil, false, loadErr
		}
		e := SharedEvidence{Evidence: h.Evidence[s.first.place]}
		if s.hidden {
			e = SharedEvidence{Withheld: true}
		} else if s.isHash {
			e.URI, e.SHA256 = "", slices.Clone(e.SHA256)
		} else {
			e.URI, e.SHA256 = strings.Clone(e.URI), nil
		}
		for _, origin := range s.origins {
			e.Origins, bytes = append(e.Origins, v.SignerTable.Name(origin)), bytes+len(v.SignerTable.Name(origin))
		}
		slices.Sort(e.Origins)
		list, bytes = append(list, e), bytes+evidenceSize(e.Evidence)
	}
	return list, d.vast, nil
}
