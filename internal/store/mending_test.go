package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// lender is a lab's other nodes. One forges all that it is asked for, and the other has the world's claims.
type lender struct {
	blocks       map[claim.ID]claim.Block
	cutOff, bare atomic.Bool
}

func (*lender) Lenders() []string { return []string{"forger", "peer"} }

func (l *lender) Borrow(_ context.Context, peer string, ids []claim.ID) (blocks []claim.Block, err error) {
	if l.cutOff.Load() {
		return nil, errors.New("no answer")
	} else if l.bare.Load() {
		return nil, nil
	}
	for _, id := range ids[:min(len(ids), 50)] {
		b := l.blocks[id]
		if peer == "forger" {
			b.Signature[3]++
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

func (w *world) openAmongPeers(fs *disktest.FS, plain bool) (*Store, *lender) {
	o, l := w.options(fs), &lender{blocks: map[claim.ID]claim.Block{}}
	for _, m := range w.claims {
		l.blocks[m.id] = m.block
	}
	o.HasPeers, o.KeepPlain = func() bool { return true }, func() bool { return plain }
	s := open(w.t, o)
	s.BorrowFrom(l)
	return s, l
}

func filledAmongPeers(t *testing.T, seed uint64, plain bool) (*world, *disktest.FS, *Store, *lender) {
	w, fs := newWorld(t, seed, 10), disktest.New()
	w.grow(300)
	s, l := w.openAmongPeers(fs, plain)
	for batch := range slices.Chunk(w.claims, 20) {
		ingest(t, s, batch...)
	}
	must(t, s.Sync())
	return w, fs, s, l
}

func exportAll(ctx context.Context, s *Store) (blocks []claim.Block, err error) {
	err = s.Export(ctx, func(_ claim.ID, b claim.Block) error { blocks = append(blocks, b); return nil })
	return blocks, err
}

// checkMended wants every answer right, and a sound disk after a power cut.
func (w *world) checkMended(s *Store, fs *disktest.FS, mark Mark) {
	eventually(w.t, func() bool {
		must(w.t, s.scrubPass(w.t.Context(), 0))
		return !s.Mending()
	})
	w.check(s, w.claims)
	w.equal("its mark, whether it has mended, and its warnings", []any{s.Mark(), s.Mended() > 0, len(s.Warnings())}, []any{mark, true, 0})
	report, err := Verify(w.t.Context(), w.options(fs.Crash(nil)), nil)
	w.equal("what is left for Verify", []any{strings.Join(report.Problems, "\n"), report.Claims, err}, []any{"", uint64(len(w.claims)), nil})
}

func TestDamageToTheLogIsMendedInPlace(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		plain := seed%2 == 0
		w, fs, s, _ := filledAmongPeers(t, seed, plain)
		mark := s.Mark()
		for _, harm := range []string{"a bit", "cut", "cut while closed", "removed"} {
			for _, last := range []bool{true, false} {
				files := slices.DeleteFunc(fs.Files("data/"+logDir), func(path string) bool { return sizeOfFile(t, fs, path) < 200 })
				path := files[len(files)-1]
				if !last {
					path = pick(w.rng, files...)
				}
				closed, middle := harm == "cut while closed" || harm == "removed", sizeOfFile(t, fs, path)/2
				if closed {
					must(t, s.Close())
				}
				switch harm {
				case "a bit":
					must(t, fs.FlipBit(path, 8*middle))
				case "removed":
					must(t, fs.Remove(path))
				default:
					file, err := fs.OpenFile(path, false)
					must(t, err)
					must(t, errors.Join(file.Truncate(middle), file.Close()))
				}
				if closed {
					s, _ = w.openAmongPeers(fs, plain)
				}
				w.checkMended(s, fs, mark)
			}
		}
		ingest(t, s, w.grow(50)...)
		must(t, s.Sync())
		w.checkMended(s, fs, s.Mark())
	})
}

func sizeOfFile(t *testing.T, fs *disktest.FS, path string) int64 {
	file, err := fs.OpenFile(path, false)
	must(t, err)
	size, err := file.Size()
	must(t, errors.Join(err, file.Close()))
	return size
}

func TestClaimsThatComeWhileTheLastFileIsMissingGetNewPositions(t *testing.T) {
	w, fs, s, _ := filledAmongPeers(t, 1, false)
	must(t, errors.Join(s.Close(), fs.Remove(slices.Max(fs.Files("data/"+logDir)))))
	s, _ = w.openAmongPeers(fs, false)
	ingest(t, s, w.grow(50)...)
	must(t, s.Sync())
	w.checkMended(s, fs, s.Mark())
}

func TestTheClaimsOfALostDictionaryAreMended(t *testing.T) {
	t.Parallel()
	w, fs := newWorld(t, 1, 10), disktest.New()
	by := w.observe(0, "s").by
	for range 300 {
		w.make(by, claim.Claim{Kind: claim.Observe, Subject: "s", Verdict: "v", Body: strings.Repeat("some words that come again ", 100)})
	}
	o := w.options(fs)
	o.segmentSize = 0
	s := open(t, o)
	ingest(t, s, w.claims...)
	eventually(t, func() bool { return s.log.Bytes() < s.log.PlainBytes()/2 })
	ingest(t, s, w.grow(400)...)
	mark := s.Mark()
	must(t, s.Close())
	for _, path := range fs.Files("data/" + logDir) {
		if strings.Contains(path, ".dictionary") {
			must(t, fs.Remove(path))
		}
	}
	s, _ = w.openAmongPeers(fs, false)
	w.checkMended(s, fs, mark)
}

func TestACutOffStoreRefusesOnlyTheReadsThatNeedItsDamage(t *testing.T) {
	t.Parallel()
	w, fs, s, peers := filledAmongPeers(t, 1, false)
	peers.cutOff.Store(true)
	must(t, fs.FlipBit(fs.Files("data/" + logDir)[0], 8*1000))
	_, err := exportAll(t.Context(), s)
	w.equal("an export, and the store", []any{errors.Is(err, ErrMending), s.Err(), s.Mending(), len(s.Warnings())}, []any{true, nil, true, 1})
	refused := 0
	for _, m := range w.claims {
		if _, _, err := s.AnyBlocks([]claim.ID{m.id}, 1); err != nil {
			refused++
		}
	}
	w.equal("claims that cannot be read", refused, 1)
	w.grow(200)
	ingest(t, s, w.claims...)
	must(t, errors.Join(s.Sync(), s.checkpoints.take()))
	peers.cutOff.Store(false)
	w.checkMended(s, fs, s.Mark())
}

func TestAStoreWhosePeersLackWhatItLostIsRebuiltWithoutThat(t *testing.T) {
	t.Parallel()
	w, fs, s, peers := filledAmongPeers(t, 1, false)
	peers.bare.Store(true)
	must(t, fs.FlipBit(fs.Files("data/" + logDir)[0], 8*1000))
	if _, err := exportAll(t.Context(), s); err == nil {
		t.Fatal("it exported what it has lost")
	}
	eventually(t, func() bool { return s.Err() != nil })
	must(t, s.Close())
	s, _ = w.openAmongPeers(fs, false)
	w.equal("whether it knows of its loss", []bool{s.atOpen.LogDamaged, s.Head() < uint64(len(w.claims))}, []bool{true, true})
}

func TestAFullDiskAnswersFromMemoryUntilItHasRoomToMend(t *testing.T) {
	t.Parallel()
	w, fs, s, _ := filledAmongPeers(t, 1, false)
	want, err := exportAll(t.Context(), s)
	must(t, err)
	fs.SetCapacity(0)
	must(t, fs.FlipBit(fs.Files("data/" + logDir)[0], 8*1000))
	var got []claim.Block
	eventually(t, func() bool {
		got, err = exportAll(t.Context(), s)
		return !errors.Is(err, ErrMending)
	})
	w.equal("an export", []any{got, err}, []any{want, nil})
	eventually(t, func() bool { return strings.Contains(strings.Join(s.Warnings(), ""), "no space") })
	fs.SetCapacity(1 << 30)
	w.checkMended(s, fs, s.Mark())
}
