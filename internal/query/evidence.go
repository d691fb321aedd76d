package query

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/hashtable"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Two pieces of evidence are the same if their hashes are. Where one has no hash,
// equal URIs make them so, unless their claims have different runs: an honest rerun
// leaves its log at the same path.

// piece is one piece of a claim's evidence, by digests of its parts. An absent part's is 0.
type piece struct {
	uri, hash    uint64
	claim, place int32  // in the step cache, and in the claim's list
	ending       uint32 // a digest of the ending of its URI
	repeated     bool   // another piece has its URI or its hash
}

// evidence is what a step cache knows of its claims' evidence. It has a lock of its own, since to read it takes long.
type evidence struct {
	mu      sync.Mutex
	pieces  []piece // of the first read claims
	read    int
	vast    bool            // there are over mostPieces, and none is kept
	digests hashtable.Table // of URIs and hashes: the first piece with each, counted from 1
	givers  givers
	copiers copiers
	bytes   atomic.Int64

	// The last answers, and the weighings that they were for.
	own         int
	ownAsked    [3]uint64
	shared      []*sharing
	sharedAsked [3]uint64 // with the number of hidden claims as its last
}

// mostPieces bounds the memory that a finding's evidence takes, at about 200 bytes each.
const mostPieces = 1 << 20

// Weighing is a question about the evidence of a step cache's first claims.
type Weighing struct {
	*evidence
	v           *View
	signerTable *counting.SignerTable
	claims      []counting.Claim
	// statuses names the statuses of the claims: the evaluation's Settled, the edition of the signer table and the withdrawals that it applies.
	statuses [3]uint64
}

// Weighing needs the step cache's lock, and what it returns does not.
func (d *StepCache) Weighing(v *View, n int, settled uint64, signerTable *counting.SignerTable) *Weighing {
	return &Weighing{&d.evidence, v, signerTable, d.Claims[:n], [3]uint64{settled, v.Tally.Edition, signerTable.Applied()}}
}

// Do calls fn with the evidence to itself, and then counts its memory against a finding's step cache.
func (d *Weighing) Do(finding uint64, fn func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := fn()
	d.bytes.Store(int64(32*len(d.pieces) + 16*d.digests.Len() + 32*len(d.givers.first) + 128*len(d.shared)))
	d.v.stepCaches.weigh(finding, mostStepCacheBytes)
	return err
}

func (d *Weighing) OriginOf(i int32) uint32 { return d.v.SignerTable.Origin(d.claims[i].Enrolment) }

func (d *Weighing) gives(i int32) bool { return givesEvidence(&d.claims[i], d.signerTable) }

// givesEvidence reports whether a claim can be the first to give a piece. A copy takes no credit, nor what a revoked enrolment signed.
func givesEvidence(c *counting.Claim, signerTable *counting.SignerTable) bool {
	return c.Role != counting.Copy && !signerTable.Revoked(c.Enrolment)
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

// allPieces returns the claims' pieces, unless they prove to be vast. What it has read is kept, even if it gives up.
func (d *Weighing) allPieces() ([]piece, error) {
	if d.vast {
		return nil, nil
	}
	had := len(d.pieces)
	err := d.eachBatch(d.read, nil, func(pieces []piece, end int) bool {
		if d.vast = len(d.pieces)+len(pieces) > mostPieces; !d.vast {
			d.pieces, d.read = append(d.pieces, pieces...), end
		}
		return !d.vast
	})
	if d.vast {
		d.pieces, d.digests, d.givers = nil, hashtable.Table{}, givers{}
		return nil, err
	}
	d.markRepeats(had)
	return d.pieces[:sort.Search(len(d.pieces), func(i int) bool { return int(d.pieces[i].claim) >= len(d.claims) })], err
}

// eachBatch calls fn, in order, with the pieces of the claims from one on, and the end of
// those read so far, until it returns false. For a search, it gives only pieces that may matter, and no endings.
func (d *Weighing) eachBatch(from int, among *giverSearch, fn func(pieces []piece, end int) bool) error {
	const batch = 8 << 10
	for ; from < len(d.claims); from += batch {
		n := min(batch, len(d.claims)-from)
		shares := make([][]piece, (n+readerShare-1)/readerShare)
		err := d.v.sideBySide(n, readerShare, func(w worker, first, end int) (err error) {
			r, pieces := pieceReader{log: w.log}, &shares[first/readerShare]
			for c := from + first; c < from+end && err == nil; c++ {
				*pieces, err = r.appendPieces(*pieces, d.claims, int32(c), among)
			}
			return err
		})
		if err != nil || !fn(slices.Concat(shares...), from+n) {
			return err
		} else if err := d.v.Ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

type pieceReader struct {
	log     ledger.Reader
	decoder claim.Decoder
	claim   claim.Claim
}

func (r *pieceReader) appendPieces(pieces []piece, claims []counting.Claim, i int32, among *giverSearch) ([]piece, error) {
	if among != nil && claims[i].Clock > among.latest {
		return pieces, nil
	}
	record, err := r.log.Record(claims[i].Seq)
	if err != nil {
		return pieces, err
	}
	r.decoder.Reset()
	if err := r.decoder.DecodeWithoutID(record.Payload, &r.claim); err != nil {
		return pieces, fmt.Errorf("%w: %v: %w", blocklog.ErrDamaged, record.Position, err)
	}
	for place, e := range r.claim.Evidence {
		p := pieceOf(e)
		p.claim, p.place = i, int32(place)
		if among != nil && !among.mayHold(p.uri) && !among.mayHold(p.hash) {
			continue
		} else if among == nil && e.URI != "" {
			p.ending = digestOfEnding(tally.EndingOf(e.URI))
		}
		pieces = append(pieces, p)
	}
	return pieces, nil
}

// markRepeats enters the pieces from one on in digests. Most are given once, and so need no more thought.
func (d *evidence) markRepeats(from int) {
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

func (d *evidence) has(digest uint64) hashtable.Match {
	return func(n uint32) bool { return d.pieces[n-1].uri == digest || d.pieces[n-1].hash == digest }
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
		fn(likeness{p.uri, run, kind})
		if run != 0 {
			fn(likeness{p.uri, someRun, kind})
		}
	}
}

// eachSame calls fn with the likenesses of the pieces that are the same as p.
func (p *piece) eachSame(run uint32, fn func(likeness)) {
	if p.hash != 0 {
		fn(likeness{digest: p.hash})
	}
	p.eachSameByURI(run, fn)
}

// eachSameByURI calls fn with the likenesses of the pieces that its URI makes the same as p.
func (p *piece) eachSameByURI(run uint32, fn func(likeness)) {
	for kind := uint8(byBareURI); p.uri != 0 && (kind == byBareURI || kind == byHashedURI && p.hash == 0); kind++ {
		fn(likeness{p.uri, 0, kind})
		fn(likeness{p.uri, cmp.Or(run, someRun), kind})
	}
}
