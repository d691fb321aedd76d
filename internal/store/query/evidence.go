package query

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/hashtable"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Two pieces of evidence are the same if their hashes are. Where one has no hash,
// equal URIs make them so, unless their claims have different runs: an honest rerun
// leaves its log at the same path.

// piece is one piece of a claim's evidence, by digests of its parts. An absent part's is 0.
type piece struct {
	uri, hash    uint64
	claim, place int32  // in the dossier, and in the claim's list
	ending       uint32 // the endingOf its URI
	repeated     bool   // another piece has its URI or its hash
}

// evidence is what a dossier knows of its claims' evidence.
type evidence struct {
	pieces  []piece // of the first read claims
	read    int
	digests hashtable.Table // of URIs and hashes: the first piece with each, counted from 1
	givers  givers

	// The last answers, each for so many claims under an edition of the census.
	own         int
	ownAsked    [3]uint64 // and so many withdrawals
	shared      []*sharing
	sharedAsked [3]uint64 // and with so many claims hidden
}

func (e *evidence) bytes() int {
	return 32*len(e.pieces) + 16*e.digests.Len() + 32*len(e.givers.first) + 128*len(e.shared)
}

var pieceSeed = maphash.MakeSeed()

func pieceOf(e claim.Evidence) (p piece) {
	if e.URI != "" {
		p.uri, p.ending = maphash.String(pieceSeed, e.URI)|1, endingOf(e.URI).digest()
	}
	if len(e.SHA256) > 0 {
		p.hash = maphash.Bytes(pieceSeed, e.SHA256) | 1
	}
	return p
}

// piecesOf returns the pieces of the first n claims. What it has read is kept, even if it gives up.
func (d *dossier) piecesOf(v *view, n int) ([]piece, error) {
	had := len(d.pieces)
	err := d.readPieces(v, n)
	d.markRepeats(had)
	return d.pieces[:sort.Search(len(d.pieces), func(i int) bool { return int(d.pieces[i].claim) >= n })], err
}

// A busy finding's claims are read from the log by up to mostReaders goroutines, each taking at least leastShare.
const mostReaders, leastShare = 8, 1024

// readPieces adds the pieces of the claims below n, or of as many as are read before the caller gives up.
func (d *dossier) readPieces(v *view, n int) error {
	const mostAtOnce = 1 << 16
	for d.read < n {
		from, size := d.read, min(n-d.read, mostAtOnce)
		shares := make([][]piece, min(max(size/leastShare, 1), mostReaders))
		read := func(i int) (err error) {
			shares[i], err = d.piecesBetween(v.ReusingReader(), from+i*size/len(shares), from+(i+1)*size/len(shares))
			return err
		}
		var others errgroup.Group
		for i := 1; i < len(shares); i++ {
			others.Go(func() error { return read(i) })
		}
		if err := errors.Join(read(0), others.Wait()); err != nil {
			return err
		}
		added := 0
		for _, share := range shares {
			added += len(share)
		}
		d.pieces, d.read = slices.Grow(d.pieces, added), from+size
		for _, share := range shares {
			d.pieces = append(d.pieces, share...)
		}
		if err := v.ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (d *dossier) piecesBetween(log ledger.Reader, from, to int) (pieces []piece, err error) {
	var decoder claim.Decoder
	var c claim.Claim
	pieces = make([]piece, 0, 2*(to-from))
	for i := from; i < to; i++ {
		record, err := log.Record(d.claims[i].Seq)
		if err != nil {
			return nil, err
		}
		decoder.Reset()
		if err := decoder.DecodeWithoutID(record.Payload, &c); err != nil {
			return nil, fmt.Errorf("%w: %v: %w", blocklog.ErrDamaged, record.Position, err)
		}
		for place, e := range c.Evidence {
			p := pieceOf(e)
			p.claim, p.place = int32(i), int32(place)
			pieces = append(pieces, p)
		}
	}
	return pieces, nil
}

// markRepeats enters the pieces from one on in digests. Most are given once, and so need no more thought.
func (d *dossier) markRepeats(from int) {
	if from == 0 {
		d.digests = hashtable.New(2 * len(d.pieces))
	}
	for i := from; i < len(d.pieces); i++ {
		p := &d.pieces[i]
		for _, digest := range [...]uint64{p.uri, p.hash} {
			if digest == 0 {
				continue
			}
			if place := d.digests.Seek(tagOf(digest), d.has(digest)); place.Number == 0 {
				d.digests.Set(place, uint32(i+1))
			} else {
				d.pieces[place.Number-1].repeated, p.repeated = true, true
			}
		}
	}
}

func tagOf(digest uint64) uint32 { return uint32(digest >> 32) }

func (e *evidence) has(digest uint64) hashtable.Match {
	return func(n uint32) bool { return e.pieces[n-1].uri == digest || e.pieces[n-1].hash == digest }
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
