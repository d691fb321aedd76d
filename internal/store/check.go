package store

import (
	"runtime"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/tally"
)

// checker does all that blocks need which needs no writer. It changes nothing, and is safe for concurrent use.
type checker struct {
	signers  Signers
	prepare  func(*tally.Entry)
	read     func(func(tally.Pinned) error) error
	coldness coldness

	queueMu sync.Mutex
	queue   []*piece // oldest first, which is the order in which the writer wants them
	workers int

	keys keys
}

func newChecker(signers Signers, prepare func(*tally.Entry), read func(func(tally.Pinned) error) error) *checker {
	return &checker{signers: signers, prepare: prepare, read: read}
}

func (k *checker) pieceSize() int {
	if k.coldness.cold() {
		return coldPieceBlocks
	}
	return pieceBlocks
}

// mostWorkers leaves the writer its cores, since it sets the pace and Go has no priorities.
func (k *checker) mostWorkers() int {
	cores := runtime.GOMAXPROCS(0)
	switch {
	case k.coldness.cold():
		return coldReaders
	case cores < leastCoresToFork:
		return cores - 1
	}
	return min(cores-2, 12)
}

// start has workers check a batch, unless whoever takes it would only wait for them.
func (k *checker) start(b *batch, more bool) {
	if b.queued || len(b.pieces) < 2 && !more {
		return
	}
	most := k.mostWorkers()
	if b.queued = most > 0; !b.queued {
		return
	}
	for _, p := range b.pieces {
		p.done = make(chan struct{})
	}
	k.queueMu.Lock()
	defer k.queueMu.Unlock()
	k.queue = append(k.queue, b.pieces...)
	for n := len(b.pieces); n > 0 && k.workers < most; n-- {
		k.workers++
		go k.work()
	}
}

func (k *checker) work() {
	for p := k.next(true); p != nil; p = k.next(true) {
		k.checkQueued(p)
	}
}

// await waits for a queued piece. Where cores are few, the one that is left for the writer checks pieces meanwhile.
func (k *checker) await(wanted *piece) {
	for !wanted.checked.Load() && runtime.GOMAXPROCS(0) < leastCoresToFork && !k.coldness.cold() {
		p := k.next(false)
		if p == nil {
			break
		}
		k.checkQueued(p)
	}
	<-wanted.done
}

func (k *checker) checkQueued(p *piece) {
	pause.Sharpen()
	k.check(p)
	close(p.done)
	runtime.Gosched() // else, where cores are few, live claims would wait 10 ms at each step for a processor
}

// next takes the oldest piece from the queue. A worker that finds none stops.
func (k *checker) next(worker bool) (p *piece) {
	k.queueMu.Lock()
	defer k.queueMu.Unlock()
	if len(k.queue) > 0 {
		p, k.queue[0], k.queue = k.queue[0], nil, k.queue[1:]
	} else if worker {
		k.workers--
	}
	return p
}

// check refuses the blocks that are malformed, foreign or forged, and reads what the writer will need. It judges no parent.
func (k *checker) check(p *piece) {
	if p.from != verified {
		k.decode(p)
	}
	p.err = k.read(func(now tally.Pinned) error {
		if k.coldness.cold() {
			k.coldness.look(1)
			defer k.coldness.look(-1)
			return k.lookAndVerify(p, now)
		}
		return now.Index.Mapped(&p.view, func(mapped *index.Snapshot) error {
			now.Index, now.Ledger = mapped, now.Ledger.On(mapped)
			return k.lookAndVerify(p, now)
		})
	})
	p.checked.Store(true)
}

func (k *checker) decode(p *piece) {
	p.decode(k.prepare)
	if p.from != stored {
		k.findKeys(p)
	}
}

func (k *checker) lookAndVerify(p *piece, now tally.Pinned) error {
	began := time.Now()
	if err := p.lookUp(now.Ledger); err != nil {
		return err
	}
	looking := time.Since(began)
	if p.from == foreign {
		p.checkSignatures()
	}
	began = time.Now()
	err := p.lookAhead(now)
	k.coldness.note(looking+time.Since(began), len(p.ids), now.Ledger.Held())
	return err
}

// findKeys gives each block its signer's key, or refuses it.
func (k *checker) findKeys(p *piece) {
	k.keys.find(p.open)
	lab := k.signers.Lab()
	for _, c := range p.open {
		if c.Claim.Lab != lab {
			c.refuse(ErrOtherLab)
		} else if c.key != nil {
			continue
		} else if signer, known := k.signers.Signer(c.Claim.Enrolment); known {
			c.key = signer.Key
			k.keys.add(c.Claim.Enrolment, c.key)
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
