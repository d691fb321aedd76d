package query

import (
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/hashtable"
	"tallowreach.example/echomem/internal/lineage"
)

// A finding with more than mostPieces of evidence keeps none in memory. Its own evidence is still exact, for
// a pass or more over its claims. What its witnesses share is looked for among the first pieces of each.

// mostSampled is how many pieces are in hand at once.
const mostSampled = mostPieces / 4

// byOrigin lists the wanted claims of each origin.
func (d *Weighing) byOrigin(wanted func(i int) bool) map[uint32][]int32 {
	lists := map[uint32][]int32{}
	for i := range d.claims {
		origin := d.OriginOf(int32(i))
		if wanted(i) {
			lists[origin] = append(lists[origin], int32(i))
		}
	}
	return lists
}

// sample takes claims from the start of each list until it has so many pieces of that origin, or its share of mostSampled.
func (d *Weighing) sample(lists map[uint32][]int32, each int) (pieces []piece, err error) {
	each = max(min(each, mostSampled/max(len(lists), 1)), 1)
	r := pieceReader{log: d.v.ReusingReader()}
	for _, origin := range ByName(d.v, lists) {
		claims := lists[origin]
		for enough := len(pieces) + each; len(pieces) < enough && len(claims) > 0 && err == nil; claims = claims[1:] {
			pieces, err = r.appendPieces(pieces, d.claims, claims[0], nil)
		}
		lists[origin] = claims
		if len(claims) == 0 {
			delete(lists, origin)
		}
	}
	return pieces, err
}

// copiers remembers the claims whose every piece another origin gave first, since it takes many passes to find
// that of all an origin's. Only a claim of the same origin and of a lower id can make that untrue.
type copiers struct {
	claims  lineage.Set
	clocks  map[uint32]uint64 // each origin's highest among them
	among   int               // so many claims
	edition uint64
}

// knownCopiers returns what is known of the weighing's claims.
func (d *Weighing) knownCopiers() *copiers {
	c, edition := &d.copiers, d.v.Tally.Edition
	if c.among > len(d.claims) || c.edition > edition || d.signerTable != d.v.SignerTable {
		c = new(copiers)
	}
	if c.edition != edition || slices.ContainsFunc(d.claims[c.among:], func(later counting.Claim) bool {
		clock, copies := c.clocks[d.v.SignerTable.Origin(later.Enrolment)]
		return copies && later.Clock <= clock
	}) {
		*c = copiers{clocks: map[uint32]uint64{}, edition: edition}
	}
	c.among = len(d.claims)
	return c
}

// giverSearch is for finding, in one pass, the first claim with each likeness that is the same as some pieces.
type giverSearch struct {
	digests [1 << 15]uint64 // a Bloom filter of theirs, small enough for a processor's cache
	latest  uint64          // the highest clock of their claims, beyond which no claim is earlier
	givers  []giver
	table   hashtable.Table // of givers, counted from 1
}

type giver struct {
	likeness
	first int32
}

func (s *giverSearch) start(d *Weighing, asked []piece) {
	clear(s.digests[:])
	s.table.Clear()
	s.latest, s.givers = 0, s.givers[:0]
	runs := slices.ContainsFunc(d.claims, func(c counting.Claim) bool { return c.Run != 0 })
	for _, p := range asked {
		s.latest = max(s.latest, d.claims[p.claim].Clock)
		p.eachSame(d.claims[p.claim].Run, func(l likeness) {
			word, bits := s.locate(l.digest)
			if l.run == 0 || runs {
				*word |= bits
				if place := s.table.Seek(l.tag(), s.has(l)); place.Number == 0 {
					s.givers = append(s.givers, giver{l, counting.None})
					s.table.Set(place, uint32(len(s.givers)))
				}
			}
		})
	}
}

func (s *giverSearch) locate(digest uint64) (word *uint64, bits uint64) {
	return &s.digests[digest>>32%uint64(len(s.digests))], 1<<(digest>>8%64) | 1<<(digest>>14%64) | 1<<(digest>>20%64)
}

func (s *giverSearch) mayHold(digest uint64) bool {
	word, bits := s.locate(digest)
	return digest != 0 && *word&bits == bits
}

// tag is nearly the same for the likenesses of one digest and run, so that they share a line of memory.
func (l likeness) tag() uint32 { return tagOf(l.digest) + l.run*0x9e3779b9 + uint32(l.kind) }

func (s *giverSearch) has(l likeness) hashtable.Match {
	return func(n uint32) bool { return s.givers[n-1].likeness == l }
}

func (s *giverSearch) find(l likeness) *giver {
	if n := s.table.Get(l.tag(), s.has(l)); n != 0 {
		return &s.givers[n-1]
	}
	return nil
}

func (s *giverSearch) firstWith(l likeness) int32 {
	if g := s.find(l); g != nil {
		return g.first
	}
	return counting.None
}

// searchOwnEvidence takes some pieces of each origin that is not yet known to have any
// of its own, and finds who gave them first. Most origins' very first piece settles it.
func (d *Weighing) searchOwnEvidence(counts func(i int) bool) (_ int, err error) {
	var own lineage.Set
	order, copiers, search := d.v.Order(&err), d.knownCopiers(), new(giverSearch)
	open := d.byOrigin(func(i int) bool { return counts(i) && !copiers.claims.Has(uint32(i)) })
	for each := 64; len(open) > 0 && err == nil; each = min(64*each, mostSampled) {
		asked, readErr := d.sample(open, each)
		if readErr != nil || len(asked) == 0 {
			return own.Len(), readErr
		}
		search.start(d, asked)
		readErr = d.eachBatch(0, search, func(pieces []piece, _ int) bool {
			for _, p := range pieces {
				p.eachLikeness(d.claims[p.claim].Run, func(l likeness) {
					if g := search.find(l); g != nil && d.gives(p.claim) && (g.first == counting.None || order(&d.claims[p.claim], &d.claims[g.first]) < 0) {
						g.first = p.claim
					}
				})
			}
			return true
		})
		if readErr != nil {
			return 0, readErr
		}
		for _, p := range asked {
			if origin := d.OriginOf(p.claim); !own.Has(origin) && d.isOwn(&p, search.firstWith, order) {
				own.Add(origin)
				delete(open, origin)
			}
		}
		for _, p := range asked {
			if origin := d.OriginOf(p.claim); !own.Has(origin) && err == nil {
				copiers.claims.Add(uint32(p.claim))
				copiers.clocks[origin] = max(copiers.clocks[origin], d.claims[p.claim].Clock)
			}
		}
	}
	return own.Len(), err
}

// sampleOfWitnesses returns the repeated pieces among each witness's first, by the ids of their claims.
func (d *Weighing) sampleOfWitnesses(isWitness func(i int) bool) (_ []piece, err error) {
	lists, order := d.byOrigin(isWitness), d.v.Order(&err)
	for _, claims := range lists {
		slices.SortFunc(claims, func(i, j int32) int { return order(&d.claims[i], &d.claims[j]) })
	}
	if err != nil {
		return nil, err
	}
	var sample evidence
	sample.pieces, err = d.sample(lists, mostSampled)
	sample.markRepeats(0)
	return sample.pieces, err
}
