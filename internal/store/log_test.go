package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// logged reads the held claims between two positions, as a link does.
func logged(t testing.TB, s *Store, from, to uint64) (ids []claim.ID, bytes int) {
	var positions []uint64
	for at := from; at < to; at++ {
		positions = append(positions, at)
	}
	blocks, _ := unpackedFrom(t, s, positions)
	for _, block := range blocks {
		_, id, err := claim.Decode(block.Payload)
		must(t, err)
		ids, bytes = append(ids, id), bytes+block.Size()
	}
	return ids, bytes
}

func TestRunsGiveEachClaimOnceParentsFirstUnderItsSource(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 5)
		s, sourceOf := w.open(disktest.New()), map[claim.ID][]uint64{}
		for batch := range slices.Chunk(w.deliveries(w.grow(300)), pick(w.rng, 1, 7, 100)) {
			source, blocks := w.rng.Uint64N(3), blocksOf(batch...)
			for i, m := range batch {
				sourceOf[m.id], blocks[i].Payload = append(sourceOf[m.id], source), slices.Clone(blocks[i].Payload)
			}
			_, err := s.Ingest(blocks, IngestOptions{Source: source})
			must(t, err)
			for _, b := range blocks {
				clear(b.Payload) // the caller may use its memory again
			}
		}
		settle(t, s)
		var seen []claim.ID
		for _, run := range s.Runs(nil, 0) {
			ids, bytes := logged(t, s, run.From, run.To)
			w.equal("the run", run, Run{uint64(len(seen)), uint64(len(seen) + len(ids)), run.Source, bytes, false})
			for _, id := range ids {
				w.equal("it came from that source", slices.Contains(sourceOf[id], run.Source), true)
				for _, parent := range w.byID[id].Parents {
					w.equal("the parent came first", slices.Contains(seen, parent), true)
				}
				seen = append(seen, id)
			}
		}
		w.equal("claims", []uint64{uint64(len(seen)), s.Head()}, []uint64{300, 300})
		all, _ := logged(t, s, 0, 300)
		w.equal("the whole log", all, seen)
		_, _, err := s.ReadFrames([]uint64{299, 300}, 1<<20)
		w.equal("past the head", err, ErrNoSuchPosition)
		w.check(s, w.claims)
	})
}

func TestFlushedPositionsAndStampsSurviveAndOthersDoNot(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	s := open(t, Options{FS: fs, Dir: "data", Signers: w})
	stamp := func(s *Store, position uint64) uint32 {
		p, unpin := s.Pin()
		defer unpin()
		mark, err := p.Ledger.MarkAt(position)
		must(t, err)
		return mark.Stamp
	}
	ingest(t, s, w.grow(20)...)
	must(t, s.Sync())
	later := w.grow(10)
	ingest(t, s, later...)
	w.equal("head and flushed", []uint64{s.Head(), s.Flushed()}, []uint64{30, 20})
	after := w.open(fs.Crash(nil))
	w.equal("head and flushed after a power cut", []uint64{after.Head(), after.Flushed()}, []uint64{20, 20})
	ingest(t, after, later...)
	w.equal("the flushed stamp", stamp(after, 20), stamp(s, 20))
	w.equal("the lost stamp is the same", stamp(after, 30) == stamp(s, 30), false)
}

func TestThePoolsBlocksCanBeFoundAndRead(t *testing.T) {
	w := newWorld(t, 1, 2)
	s, held, absent := w.open(disktest.New()), w.observe(0, "held"), w.observe(0, "absent")
	orphan := w.relay(1, absent)
	ingest(t, s, held, orphan)
	ids := []claim.ID{orphan.id, absent.id, held.id}
	statuses, err := s.Held(ids)
	w.equal("statuses", []any{statuses, err}, []any{[]Status{Pending, 0, Accepted}, nil})
	blocks, consumed, err := s.AnyBlocks(ids, 1<<20)
	w.equal("blocks", []any{blocks, consumed, err}, []any{blocksOf(orphan, held), 3, nil})
	pending, cached, err := s.PendingIDs()
	w.equal("pending", []any{pending, len(cached), err}, []any{ids[:1], 0, nil})
}

func TestPositionsAndReferencesPassTheirOldLimits(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, 12), disktest.New()
		o := w.options(fs)
		o.firstSeq, o.firstOffset = pick[uint64](w.rng, 1<<32, 1<<40, 1<<48)-100, pick[uint64](w.rng, 1<<39, 1<<40, 1<<48)-50
		s := open(t, o)
		for range 3 {
			ingest(t, s, w.grow(100)...)
			w.check(s, w.claims)
			must(t, s.Close())
			s = open(t, o)
		}
		w.equal("the head", s.Head(), o.firstSeq+300)
		w.verify(s)
	})
}

func TestASoundRecordOfAnUnknownKindIsRefusedByName(t *testing.T) {
	for _, dir := range []string{logDir, pendingDir} {
		w, fs := newWorld(t, 1, 2), disktest.New()
		s := w.open(fs)
		ingest(t, s, w.observe(0, "known"))
		must(t, s.Close())
		log, err := blocklog.Open(fs, "data/"+dir, 1<<20)
		must(t, err)
		unknown := w.observe(0, "unknown").block
		unknown.Payload[2] = 9
		must(t, errors.Join(log.Recover(0, 0), log.Append([]blocklog.Record{{Block: unknown}}), log.Close()))
		_, err = Open(w.options(fs))
		if !errors.Is(err, ErrUnknownRecord) || !strings.Contains(err.Error(), "kind") || !strings.Contains(err.Error(), dir+": 00000001.log at byte") {
			t.Errorf("Open gave %v", err)
		}
	}
}

// A real disk that goes read-only may first show it in a write or in a flush.
func TestADiskThatTakesNoWritesSaysWhyServesAndRecovers(t *testing.T) {
	for _, c := range []struct {
		cause   syscall.Errno
		atFlush bool
	}{{syscall.EROFS, false}, {syscall.EIO, false}, {syscall.EROFS, true}} {
		t.Run(c.cause.Error(), func(t *testing.T) {
			t.Parallel()
			w, fs := newWorld(t, 1, 5), disktest.New()
			s, before := open(t, Options{FS: fs, Dir: "data", Signers: w}), w.grow(50)
			ingest(t, s, before...)
			if !c.atFlush {
				must(t, s.Sync())
			}
			fs.SetHook(func(op disktest.Op) error {
				if op.Mutates() {
					return c.cause
				}
				return nil
			})
			after := w.grow(50)
			flushErr := s.Sync()
			_, err := s.Ingest(blocksOf(after...), IngestOptions{})
			w.equal("the flush fails", errors.Is(flushErr, ErrUnwritable), c.atFlush)
			for _, err := range []error{err, s.Writable()} {
				if !errors.Is(err, ErrUnwritable) || !strings.Contains(err.Error(), c.cause.Error()) {
					t.Fatalf("the reason is %v", err)
				}
			}
			w.check(s, before)
			fs.SetHook(nil)
			eventually(t, func() bool { return s.Writable() == nil || s.Err() != nil })
			w.equal("it must be opened again", s.Err() != nil, c.atFlush)
			if c.atFlush {
				must(t, s.Close())
				s = w.open(fs)
			}
			ingest(t, s, after...)
			must(t, s.Sync())
			w.check(w.open(fs.Crash(nil)), w.claims)
		})
	}
}

func TestAReadThatWaitsForTheDiskDelaysNobody(t *testing.T) {
	for _, name := range []string{".log", ".run", ".column"} {
		w, fs := newWorld(t, 1, 5), disktest.New()
		s := w.open(fs)
		ingest(t, s, w.grow(3000)...)
		must(t, s.Close())
		s, err := recoverStore(w.options(fs), func(problem string) { t.Error(problem) })
		must(t, err)
		var first atomic.Bool
		stuck, free, done := make(chan struct{}), make(chan struct{}), make(chan error)
		fs.SetHook(func(op disktest.Op) error {
			if op.Kind == disktest.Read && strings.HasSuffix(op.Path, name) && !first.Swap(true) {
				close(stuck)
				<-free
			}
			return nil
		})
		oldest := w.claims[0]
		go func() { _, err := s.Claim(oldest.id); done <- err }()
		<-stuck
		ingest(t, s, w.relay(1, oldest))
		ingest(t, s, w.grow(200)...)
		must(t, s.checkpoints.take())
		_, err = s.Claim(oldest.id)
		close(free)
		must(t, errors.Join(err, <-done, s.Close()))
	}
}
