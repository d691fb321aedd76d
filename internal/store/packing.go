package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store/ledger"
)

// Dictionary returns the one with an id, or nil if the store does not have it or cannot read it. It may read the disk.
func (s *Store) Dictionary(id pack.DictionaryID) *pack.Dictionary {
	d, _ := s.log.Dictionary(id)
	return d
}

// PutDictionary saves one that claims will soon need. If the disk fails it, Dictionary still returns it for a while, and the writer tries again.
func (s *Store) PutDictionary(d *pack.Dictionary) { _ = s.log.PutDictionary(d) }

// PackingDictionary returns the newest that the store has, whoever made it, or nil. It never waits. A store that is asked
// makes new ones as its log grows, so one node of a lab should ask.
func (s *Store) PackingDictionary() *pack.Dictionary { return s.log.PackingDictionary() }

// PutOffPacking has the store start to pack no file for the next few seconds, unless it is short of room or very far behind.
func (s *Store) PutOffPacking() { s.packingPutOff.Store(new(time.Now())) }

func (s *Store) startPackingIfAllowed() {
	if s.options.KeepPlain == nil || !s.options.KeepPlain() {
		s.log.StartPacking()
	}
}

const (
	// packingRest separates the looks for something to pack. A store that takes no claim for idleAfter is idle.
	packingRest, idleAfter = time.Second, 2 * time.Second
	// A pass indexes a dictionary, which takes as long as packing 2,000 claims. So while claims come, it waits until it would
	// gain leastGain, or up to twice that.
	leastGain = 8 << 20
	// A store has fallen behind if packing would gain leastBehind and this share of its log or, while it is idle, leastGain.
	leastBehind, behindShare = 4 * leastGain, 24
	mostPackers              = 8
	// mostPutOff is the gain beyond which packing goes on even during a backlog.
	mostPutOff = 512 << 20
	// A dictionary may have the text of claims that a drop has taken. To replace it the whole log is packed again, so that
	// waits about a hundred times as long as it takes.
	retireWaitPerClaim, leastRetireWait = 2 * time.Millisecond, 3 * time.Second
)

// logPacker packs what came plain. It passes the gate for bulk work, on one core or, once it has fallen behind, on half of them.
// It waits for the end of a backlog. A file that it cannot pack stays as it is.
type logPacker struct {
	store *Store
	// patience, from 1 to 2, keeps nodes that hold the same claims from starting together.
	patience float64
	// The log has had head since a moment.
	head  uint64
	since time.Time
	// retiredFor is how many claims had been dropped, and how many withheld, when retire last succeeded.
	retiredFor [2]uint64
}

func (s *Store) packLog(ctx context.Context) {
	p := logPacker{store: s, patience: 1 + rand.Float64(), head: s.Head(), since: time.Now()}
	for rest := packingRest; pause.For(ctx, rest) == nil; {
		s.startPackingIfAllowed()
		found, err := p.packNext(ctx, rest == 0)
		rest = packingRest
		switch {
		case errors.Is(err, blocklog.ErrSync):
			_ = s.health.judgeWrite(err)
		case err != nil && ctx.Err() == nil && !disk.IsUnwritable(err):
			s.options.Log.Warn("a file of the log could not be packed", "cause", err)
			rest = time.Minute
		case err != nil:
			rest = time.Minute // the writer is the one to tell of the disk
		case found:
			rest = 0
		}
	}
}

// packNext reports whether there was a file to pack. A pass that has begun goes on while there is.
func (p *logPacker) packNext(ctx context.Context, begun bool) (found bool, err error) {
	s := p.store
	if s.Writable() != nil || p.yields() {
		return false, nil
	} else if err := p.retire(); err != nil {
		return false, err
	} else if err := s.log.RetireAfterDrop(time.Now(), max(leastRetireWait, time.Duration(s.now().ledger.Held())*retireWaitPerClaim), p.droppedElsewhere()); err != nil {
		return false, err
	}
	pace := blocklog.Pace{Idle: p.idle(), Workers: p.workers, Widen: s.options.Widen}
	switch asked := s.packingPutOff.Load(); {
	case s.health.hasUnder(4 * max(leastBehind, s.log.Loose())):
	case asked != nil && time.Since(*asked) < idleAfter:
		pace.LeastGain = mostPutOff
	case !begun && !pace.Idle:
		pace.LeastGain = int64(p.patience * leastGain)
	}
	return s.log.Pack(pause.Paced(ctx, func() bool {
		for p.yields() && !s.compactor.Owes() && ctx.Err() == nil { // a reclaim waits for the file in hand
			_ = pause.For(ctx, packingRest/4)
		}
		return s.needsRoom()
	}), pace)
}

// retire has the log replace its dictionaries with no such wait each time that a withheld claim has expired, since any of them may have its text.
func (p *logPacker) retire() error {
	s := p.store
	withheld, _ := s.options.Signers.Withheld()
	now := [2]uint64{s.log.Tally(), uint64(len(withheld))}
	if now == p.retiredFor || !s.hasLapsed(0) {
		return nil
	}
	old := slices.DeleteFunc(slices.Clone(withheld), func(id claim.ID) bool { return !s.hasLapsed(id.Clock()) })
	settled := false
	err := s.readLedger(func(l ledger.Reader) (err error) {
		old, err = l.Missing(old)
		settled = l.Dropped == now[0] // or the log would make the next one from claims that have gone
		return err
	})
	if err != nil || !settled {
		return err
	}
	if err = s.log.RetireDictionaries(uint64(len(old))); err == nil {
		p.retiredFor = now
	}
	return err
}

// droppedElsewhere reports whether the lab may have dropped claims, once the store has been filled and so has the dictionaries that came with that.
func (p *logPacker) droppedElsewhere() bool {
	r := p.store.manifest.Record()
	return r.Node.Trusted && (p.store.hasLapsed(0) || r.Abandoned != 0)
}

func (p *logPacker) idle() bool {
	if now := p.store.Head(); now != p.head {
		p.head, p.since = now, time.Now()
	}
	return time.Since(p.since) >= idleAfter
}

func (p *logPacker) behind() bool {
	loose := p.store.log.Loose()
	return p.idle() && loose >= leastGain || loose >= max(leastBehind, p.store.log.Bytes()/behindShare)
}

func (p *logPacker) yields() bool {
	s := p.store
	return s.checkpoints.backlog.Load() && s.log.Loose() < mostPutOff && !s.health.hasUnder(4*s.log.Loose())
}

func (p *logPacker) workers() int {
	if !p.behind() {
		return 1
	}
	p.store.options.Widen()
	return min(max(runtime.GOMAXPROCS(0)/2, 1), mostPackers)
}
