package store

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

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

// ReadFrames returns the blocks at some rising positions, until their plain size is maxBytes, and how many positions
// it has been through. It passes over any that has expired. Blocks that are stored packed come as frames with Bytes
// alone, which hold no others. The rest come as frames with Blocks alone.
func (s *Store) ReadFrames(positions []uint64, maxBytes int) (frames []pack.Frame, n int, err error) {
	var records []blocklog.Record
	var codes []pack.Code
	add := func(r blocklog.Record) error {
		records, codes, n, maxBytes = append(records, r), append(codes, pack.Code{}), n+1, maxBytes-r.Size()
		if r.Code != nil {
			codes[len(codes)-1] = *r.Code
		}
		if maxBytes <= 0 {
			return errEnough
		}
		return nil
	}
	records, codes = slices.Grow(records, min(len(positions), maxBytes/512)), slices.Grow(codes, min(len(positions), maxBytes/512))
	err = s.readLedger(func(r ledger.Reader) (err error) {
		for r = r.With(blocklog.Packed); n < len(positions) && err == nil; {
			if run := heldRun(r.Tip, positions[n:]); run > 0 {
				err = r.Each(positions[n], positions[n]+run, add)
			} else if positions[n] < r.Head.Claims {
				n++
			} else {
				err = ErrNoSuchPosition
			}
		}
		return err
	})
	if err != nil && !errors.Is(err, errEnough) {
		return nil, 0, err
	}
	return framesOf(records, codes), n, nil
}

func framesOf(records []blocklog.Record, codes []pack.Code) (frames []pack.Frame) {
	var room []byte
	for i, joined := 0, 0; i < len(records); i += max(joined, 1) {
		room, joined = pack.Join(room[:0], codes[i:])
		if joined > 0 {
			frames = append(frames, pack.Frame{Bytes: slices.Clone(room), Dictionary: codes[i].Dictionary()})
			continue
		} else if len(frames) == 0 || frames[len(frames)-1].Bytes != nil {
			frames = append(frames, pack.Frame{})
		}
		last := &frames[len(frames)-1]
		last.Blocks = append(last.Blocks, records[i].Block)
	}
	return frames
}

// packingRest separates the looks for something to pack. A store that takes no claim for so long is idle.
const packingRest = time.Second

func (s *Store) startPackingIfAllowed() {
	if s.options.KeepPlain == nil || !s.options.KeepPlain() {
		s.log.StartPacking()
	}
}

// packLog packs what came plain. While claims come it takes a fifth of a core, or a whole one if there are several to
// spare, and half of all once they stop or it falls behind. It waits for the end of a backlog. A file that it cannot pack stays as it is.
func (s *Store) packLog(ctx context.Context) {
	head, changed := s.Head(), time.Now()
	idle := func() bool {
		if now := s.Head(); now != head {
			head, changed = now, time.Now()
		}
		return time.Since(changed) >= packingRest
	}
	workers := func() int {
		if loose := s.log.Loose(); loose < leastForWorkers || !idle() && loose < s.log.Bytes()/behindShare {
			return 1
		}
		s.options.Widen()
		return min(max(runtime.GOMAXPROCS(0)/2, 1), mostPackers)
	}
	yields := func() bool {
		return s.checkpoints.backlog.Load() && s.log.Loose() < mostPutOff && !s.health.hasUnder(4*s.log.Loose())
	}
	urgent := func() bool {
		for yields() && !s.compactor.Owes() && ctx.Err() == nil { // a reclaim waits for the file in hand
			_ = pause.For(ctx, packingRest/4)
		}
		return idle() || s.compactor.Owes() || runtime.GOMAXPROCS(0) >= leastCoresToFork
	}
	for rest := packingRest; pause.For(ctx, rest) == nil; {
		s.startPackingIfAllowed()
		rest = packingRest
		if s.Writable() != nil || yields() {
			continue
		}
		switch found, err := s.log.Pack(pause.Paced(ctx, urgent), blocklog.Pace{Idle: idle(), Workers: workers, Widen: s.options.Widen}); {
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

// A store packs on several cores once that would gain so many bytes and, unless it is idle, this share of its log.
const leastForWorkers, behindShare, mostPackers = 8 << 20, 24, 8

// mostPutOff is the gain, in bytes, beyond which packing goes on even during a backlog.
const mostPutOff = 512 << 20
