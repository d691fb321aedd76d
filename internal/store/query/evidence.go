package query

import (
	"cmp"
	"hash/maphash"
	"sort"

	"tallowreach.example/echomem/claim"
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

// evidence is what a dossier knows of its claims' evidence.
type evidence struct {
	pieces  []piece // of the first read claims
	read    int
	digests map[uint64]int32 // the first piece with each
	givers  givers

	// The last answers, each for so many claims under an edition of the census.
	own         int
	ownAsked    [3]uint64 // and so many withdrawals
	shared      []*sharing
	sharedAsked [3]uint64 // and with so many claims hidden
}

func (e *evidence) bytes() int {
	return 32*len(e.pieces) + 24*len(e.digests) + 32*len(e.givers.first) + 128*len(e.shared)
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

// piecesOf returns the pieces of the first n claims. What it has read is kept, even if it gives up.
func (d *dossier) piecesOf(v *view, n int) ([]piece, error) {
	if d.digests == nil {
		d.digests = map[uint64]int32{}
	}
	for ; d.read < n; d.read++ {
		h, err := v.load(d.claims[d.read].Seq)
		if err = cmp.Or(err, v.pace(d.read)); err != nil {
			return nil, err
		}
		for place, e := range h.Evidence {
			p := pieceOf(e)
			p.claim, p.place = int32(d.read), int32(place)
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
