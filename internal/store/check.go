package store

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/tally"
)

// batch is the blocks of one Ingest. All but its results is used again.
type batch struct {
	results []Result
	pieces  []*piece
	sound   []*candidate // what the checks left open in all the pieces, in id order
}

var (
	batches = sync.Pool{New: func() any { return new(batch) }}
	pieces  = sync.Pool{New: func() any { return new(piece) }}
)

func (b *batch) recycle() {
	for _, p := range b.pieces {
		p.clear()
		pieces.Put(p)
	}
	clear(b.pieces)
	clear(b.sound)
	b.results, b.pieces, b.sound = nil, b.pieces[:0], b.sound[:0]
	batches.Put(b)
}

// checker does all that blocks need which needs no writer. It changes nothing, and is safe for concurrent use.
type checker struct {
	signers Signers
	prepare func(*tally.Entry)
	read    func(func(tally.Pinned) error) error
	// cores holds a token for each piece of a large batch that is being checked.
	cores    chan struct{}
	coldness coldness

	mu   sync.RWMutex
	keys map[claim.EnrolmentID]*sig.Verifier // of the enrolments met so far; a key never changes
}

func newChecker(signers Signers, prepare func(*tally.Entry), read func(func(tally.Pinned) error) error) *checker {
	// The writer sets the pace, and Go has no priorities. So of many cores, three are left to it, the log and checkpoints.
	cores := runtime.GOMAXPROCS(0)
	cores = max(min(cores, 4), cores-3)
	return &checker{signers: signers, prepare: prepare, read: read, cores: make(chan struct{}, cores), keys: map[claim.EnrolmentID]*sig.Verifier{}}
}

// pieceBlocks is enough for signatures to cost their least, and few enough to stay in a core's cache.
const pieceBlocks = 256

// provenance is where blocks come from, which says what is left to check.
type provenance uint8

const (
	foreign provenance = iota
	signedHere
	// A block in the log was checked before it was written. An enrolment that is unknown for now is merely uncounted.
	stored
)

// check refuses the blocks that are malformed, foreign or forged. It judges no parent.
func (k *checker) check(blocks []claim.Block, from provenance) (*batch, error) {
	b, size, limit := batches.Get().(*batch), pieceBlocks, k.cores
	if k.coldness.cold() {
		size, limit = coldPieceBlocks, make(chan struct{}, coldReaders)
	}
	b.results = make([]Result, len(blocks))
	for i, n := 0, max(len(blocks)/size, min(len(blocks), 1)); i < n; i++ {
		p, start, end := pieces.Get().(*piece), i*len(blocks)/n, (i+1)*len(blocks)/n
		p.fill(blocks[start:end], b.results[start:end])
		b.pieces = append(b.pieces, p)
	}
	if err := k.checkPieces(b.pieces, limit, from); err != nil {
		return b, err
	}
	for _, p := range b.pieces {
		b.sound = append(b.sound, p.open...)
	}
	slices.SortFunc(b.sound, func(a, b *candidate) int { return compareIDs(&a.ID, &b.ID) })
	return b, nil
}

func compareIDs(a, b *claim.ID) int {
	if x, y := a.Clock(), b.Clock(); x < y {
		return -1
	} else if x > y {
		return 1
	}
	return a.Compare(*b)
}

// checkPieces checks as many at once as limit has room for.
func (k *checker) checkPieces(all []*piece, limit chan struct{}, from provenance) (err error) {
	if len(all) <= 1 || cap(limit) == 1 {
		for i := 0; i < len(all) && err == nil; i++ {
			err = k.checkPiece(all[i], from)
		}
		return err
	}
	var group errgroup.Group
	for _, p := range all {
		limit <- struct{}{}
		group.Go(func() error {
			defer func() { <-limit }()
			return k.checkPiece(p, from)
		})
	}
	return group.Wait()
}

func (k *checker) checkPiece(p *piece, from provenance) error {
	if p.decode(k.prepare); from != stored {
		k.findKeys(p)
	}
	return k.read(func(now tally.Pinned) error {
		if k.coldness.cold() {
			return k.lookAndVerify(p, from, now)
		}
		return now.Index.Mapped(&p.view, func(mapped *index.Snapshot) error {
			now.Index, now.Ledger = mapped, now.Ledger.On(mapped)
			return k.lookAndVerify(p, from, now)
		})
	})
}

func (k *checker) lookAndVerify(p *piece, from provenance, now tally.Pinned) error {
	began := time.Now()
	if err := p.lookUp(now.Ledger); err != nil {
		return err
	}
	looking := time.Since(began)
	if from == foreign {
		p.checkSignatures()
	}
	began = time.Now()
	err := p.lookAhead(now)
	k.coldness.note(looking+time.Since(began), len(p.ids), now.Ledger.Held())
	return err
}

// findKeys gives each block its signer's key, or refuses it. In a loop of its own, the cache misses overlap.
func (k *checker) findKeys(p *piece) {
	k.mu.RLock()
	for _, c := range p.open {
		c.key = k.keys[c.Claim.Enrolment]
	}
	k.mu.RUnlock()
	lab := k.signers.Lab()
	for _, c := range p.open {
		if c.Claim.Lab != lab {
			c.refuse(ErrOtherLab)
		} else if c.key != nil {
			continue
		} else if signer, known := k.signers.Signer(c.Claim.Enrolment); known {
			k.mu.Lock()
			c.key, k.keys[c.Claim.Enrolment] = signer.Key, signer.Key
			k.mu.Unlock()
		} else {
			c.refuse(ErrUnknownEnrolment)
		}
	}
	p.dropSettled()
}

// isSigned reports whether a block is a sound claim of this lab, with a good signature.
func (k *checker) isSigned(block claim.Block) bool {
	c, id, err := claim.DecodeInPlace(block.Payload)
	if err != nil || c.Lab != k.signers.Lab() {
		return false
	}
	signer, known := k.signers.Signer(c.Enrolment)
	return known && signer.Key.Verify(id.SignedMessage(), block.Signature)
}
