package query

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sort"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// Two pieces of evidence are the same if their hashes are. Where one has no hash,
// equal URIs make them so, unless their claims have different runs: an honest rerun
// leaves its log at the same path.

// piece is one piece of a claim's evidence, by digests of its parts. An absent part's is 0.
type piece struct {
	uri, hash    uint64
	claim, place int32 // in the dossier, and in the claim's list
	repeated     bool  // another piece has its URI or its hash
}

var pieceSeed = maphash.MakeSeed()

func pieceOf(e claim.Evidence) (p piece) {
	if e.URI != "" {
		p.uri = maphash.String(pieceSeed, e.URI) | 1
	}
	if len(e.SHA256) > 0 {
		p.hash = maphash.Bytes(pieceSeed, e.SHA256) | 1
	}
	return p
}

// evidence returns the pieces of the first n claims. What it has read is kept, even if it gives up.
func (d *dossier) evidence(v *view, n int) ([]piece, error) {
	if d.digests == nil {
		d.digests = map[uint64]int32{}
	}
	for ; d.pieced < n; d.pieced++ {
		h, err := v.load(d.claims[d.pieced].Seq)
		if err = cmp.Or(err, v.pace(d.pieced)); err != nil {
			return nil, err
		}
		for place, e := range h.Evidence {
			p := pieceOf(e)
			p.claim, p.place = int32(d.pieced), int32(place)
			d.pieces = append(d.pieces, p)
			d.noteRepeats(p.uri)
			d.noteRepeats(p.hash)
		}
	}
	return d.pieces[:sort.Search(len(d.pieces), func(i int) bool { return int(d.pieces[i].claim) >= n })], nil
}

// noteRepeats is told a digest of the last piece. Most are given once, and so need no more thought.
func (d *dossier) noteRepeats(digest uint64) {
	if digest == 0 {
		return
	}
	last := len(d.pieces) - 1
	if first, seen := d.digests[digest]; seen {
		d.pieces[first].repeated, d.pieces[last].repeated = true, true
	} else {
		d.digests[digest] = int32(last)
	}
}

// likeness names some pieces that are all the same as some other.
type likeness struct {
	digest uint64
	run    uint32
	kind   uint8
}

const (
	byHash = iota
	byBareURI
	byHashedURI
	byBoth // only to group what is shared

	someRun = ^uint32(0)
)

// eachLikeness calls fn with the likenesses that a piece has.
func (p *piece) eachLikeness(run uint32, fn func(likeness)) {
	kind := uint8(byBareURI)
	if p.hash != 0 {
		kind = byHashedURI
		fn(likeness{digest: p.hash})
	}
	if p.uri != 0 {
		if fn(likeness{p.uri, run, kind}); run != 0 {
			fn(likeness{p.uri, someRun, kind})
		}
	}
}

// eachSameByURI calls fn with the likenesses of the pieces that its URI makes the same as p.
func (p *piece) eachSameByURI(run uint32, fn func(likeness)) {
	for kind := uint8(byBareURI); p.uri != 0 && (kind == byBareURI || kind == byHashedURI && p.hash == 0); kind++ {
		fn(likeness{p.uri, 0, kind})
		fn(likeness{p.uri, cmp.Or(run, someRun), kind})
	}
}

// givers is, for each likeness among some pieces, the claim of the lowest id that gave it.
type givers struct {
	first  map[likeness]int32
	pieces int
}

// ownEvidence counts the origins that have, in a claim that counts, a piece which no other origin gave before.
// Which claims count must follow from n and the census.
func (d *dossier) ownEvidence(v *view, n int, census *standing.Census, counts func(i int) bool) (int, error) {
	if asked := [3]uint64{uint64(n), v.state.Edition, census.Heeded()}; d.ownAsked != asked {
		own, err := d.countOwnEvidence(v, n, counts)
		if err != nil {
			return 0, err
		}
		d.own, d.ownAsked = own, asked
	}
	return d.own, nil
}

func (d *dossier) countOwnEvidence(v *view, n int, counts func(i int) bool) (int, error) {
	pieces, err := d.evidence(v, n)
	if err != nil || len(pieces) == 0 {
		return 0, err
	}
	order := v.order(&err)
	earlier := func(i, j int32) bool { return order(&d.claims[i], &d.claims[j]) < 0 }
	g := d.givers
	if g.first == nil || g.pieces > len(pieces) {
		g = givers{first: make(map[likeness]int32, 2*len(pieces))}
	}
	for _, p := range pieces[g.pieces:] {
		p.eachLikeness(d.claims[p.claim].Run, func(l likeness) {
			if held, ok := g.first[l]; !ok || earlier(p.claim, held) {
				g.first[l] = p.claim
			}
		})
	}
	if g.pieces = len(pieces); err != nil {
		d.givers = givers{} // it may have been told a wrong order
	} else if g.pieces >= d.givers.pieces {
		d.givers = g
	}
	var own lineage.Set
	for _, p := range pieces {
		origin, giver := v.census.Origin(d.claims[p.claim].Enrolment), p.claim
		if own.Has(origin) || !counts(int(p.claim)) {
			continue
		}
		yield := func(l likeness) {
			if other, ok := g.first[l]; ok && earlier(other, giver) {
				giver = other
			}
		}
		yield(likeness{digest: p.hash})
		if p.eachSameByURI(d.claims[p.claim].Run, yield); v.census.Origin(d.claims[giver].Enrolment) == origin {
			own.Add(origin)
		}
	}
	return own.Len(), err
}

// SharedEvidence is one URI or one hash, and the origins that all gave it.
type SharedEvidence struct {
	claim.Evidence
	Origins []string
}

// sharing is the origins that gave the same URI or hash.
type sharing struct {
	origins []uint32
	first   piece
	isHash  bool
}

func (s *sharing) holds(other *sharing) bool {
	return !slices.ContainsFunc(other.origins, func(origin uint32) bool {
		_, found := slices.BinarySearch(s.origins, origin)
		return !found
	})
}

// sharings groups the pieces that different origins gave, the most shared first.
func (d *dossier) sharings(v *view, pieces []piece) (shared []*sharing) {
	const several = ^uint32(0)
	originOf := func(p *piece) uint32 { return v.census.Origin(d.claims[p.claim].Enrolment) }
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
	slices.SortStableFunc(shared, func(a, b *sharing) int { return cmp.Compare(len(b.origins), len(a.origins)) })
	largest := map[uint64]*sharing{} // for each URI
	return slices.DeleteFunc(shared, func(s *sharing) bool {
		if s.isHash || len(s.origins) < 2 {
			return len(s.origins) < 2
		}
		largest[s.first.uri] = cmp.Or(largest[s.first.uri], s)
		return largest[s.first.uri] != s && largest[s.first.uri].holds(s)
	})
}

// sharedEvidence returns what the witnesses among the first n claims share, as far as it is not withheld.
func (d *dossier) sharedEvidence(v *view, n, limit int, isWitness func(i int) bool) (list []SharedEvidence, more bool, err error) {
	const mostBytes = 1 << 20
	pieces, err := d.evidence(v, n)
	if err != nil {
		return nil, false, err
	}
	hidden, err := v.hidden()
	if asked := [3]uint64{uint64(n), v.state.Edition, uint64(len(hidden.seqs))}; d.sharedAsked != asked && err == nil {
		var repeated []piece
		for _, p := range pieces {
			if p.repeated && isWitness(int(p.claim)) && !hidden.seqs[d.claims[p.claim].Seq] {
				repeated = append(repeated, p)
			}
		}
		d.shared, d.sharedAsked = d.sharings(v, repeated), asked
	}
	bytes := 0
	for _, s := range d.shared {
		if err != nil || len(list) == limit || bytes > mostBytes {
			return list, true, err
		}
		h, loadErr := v.load(d.claims[s.first.claim].Seq)
		if loadErr != nil {
			return nil, false, loadErr
		}
		e := SharedEvidence{Evidence: h.Evidence[s.first.place]}
		if s.isHash {
			e.URI, e.SHA256 = "", slices.Clone(e.SHA256)
		} else {
			e.URI, e.SHA256 = strings.Clone(e.URI), nil
		}
		for _, origin := range s.origins {
			e.Origins, bytes = append(e.Origins, v.census.Name(origin)), bytes+len(v.census.Name(origin))
		}
		slices.Sort(e.Origins)
		list, bytes = append(list, e), bytes+evidenceSize(e.Evidence)
	}
	return list, false, err
}

// ownEvidenceAt is ownEvidence for a finding at a stage.
func (v *view) ownEvidenceAt(s *stage, census *standing.Census) (own int, err error) {
	var f Finding
	if summed, err := v.summed(&f, s, census); err != nil || summed && f.Count == 0 {
		return 0, err
	} else if summed && s.Steps == 1 { // most findings
		h, err := v.load(s.Seq)
		return min(len(h.Evidence), 1), err
	}
	err = v.withDossier(s, func(d *dossier, n int) error {
		r, err := d.reckon(v, n, census, true)
		if err == nil {
			own, err = d.ownEvidence(v, n, census, func(i int) bool { return r.Fate(i) == standing.Stands })
		}
		return err
	})
	return own, err
}

// GivenEvidence is one piece of evidence, and the observation or derivation that gave it.
type GivenEvidence struct {
	claim.Evidence
	Claim  claim.ID
	Origin string
}

type givenList []GivenEvidence

func (l givenList) size() (size int) {
	for i := range l {
		size += evidenceSize(l[i].Evidence) + 3*claim.IDSize
	}
	return size
}

// Evidence returns the evidence of up to limit of a finding's observations and derivations,
// withdrawn or not, in order of acceptance, and the cursor of the next page or "".
func (q *Queries) Evidence(ctx context.Context, id claim.FindingID, after string, limit int) (given []GivenEvidence, next string, err error) {
	err = q.read(ctx, func(v *view) error {
		s, err := v.find(&id)
		if err != nil {
			return err
		}
		statements := keyedBySeq(0, func(from uint64, fn func(uint64) bool) error {
			return v.ix.EachInFinding(s.finding, from, func(r *tally.Row) bool { return !r.States() || fn(r.Seq) })
		})
		var lists []givenList
		lists, next, err = page(v, after, limit, statements, func(seq uint64) (l givenList, ok bool, err error) {
			r, err := v.resolve(seq)
			for _, e := range r.Evidence {
				l = append(l, GivenEvidence{claim.Evidence{URI: strings.Clone(e.URI), SHA256: slices.Clone(e.SHA256)}, r.ID, r.Agent})
			}
			return l, l != nil, err
		})
		given = slices.Concat(lists...)
		return err
	})
	return given, next, err
}
