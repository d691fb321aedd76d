package store

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/pack"
)

// openPlain is for a test that measures memory, and would count that of packing in the background too.
func openPlain(t testing.TB, o Options) *Store {
	o.KeepPlain = func() bool { return true }
	return open(t, o)
}

// unpackedFrom returns the blocks that ReadFrames gives for some positions, and how many of them came packed.
func unpackedFrom(t testing.TB, s *Store, positions []uint64) (blocks []claim.Block, packed int) {
	for len(positions) > 0 {
		frames, n, err := s.ReadFrames(positions, 20<<10)
		must(t, err)
		for _, f := range frames {
			if f.Bytes != nil {
				f, err = pack.Unpack(f.Bytes, s.Dictionary(f.Dictionary.ID()))
				must(t, err)
				packed += len(f.Blocks)
			}
			blocks = append(blocks, f.Blocks...)
		}
		positions = positions[n:]
	}
	return blocks, packed
}

func TestOnlyTheAcceptedClaimsOfAPeersFramesAreStoredAndPassedOn(t *testing.T) {
	w, fs := newWorld(t, 1, 8), disktest.New()
	s, claims := w.open(fs), w.loners(600, 200)
	orphan := w.relay(0, w.observe(0, "absent"))
	blocks := slices.Insert(blocksOf(claims...), 300, orphan.block)
	blocks[100].Signature[0]++
	ingest(t, s, claims[5], claims[200])
	_, err := s.Ingest(blocks, IngestOptions{Frames: pack.NewPacker(pack.Train(blocks), pack.Light).Pack(blocks)})
	must(t, err)
	must(t, s.Sync())

	s = w.open(fs.Crash(nil))
	w.equal("accepted and pending", []uint64{s.Stats().Claims, s.Stats().Pending}, []uint64{599, 1})
	accepted := slices.Concat([]*made{claims[5], claims[200]}, claims[:5], claims[6:100], claims[101:200], claims[201:])
	for _, step := range []uint64{1, 3} {
		var positions []uint64
		var got, want []byte
		for at := uint64(0); at < s.Head(); at += step {
			positions, want = append(positions, at), accepted[at].block.Pack(want)
		}
		read, packed := unpackedFrom(t, s, positions)
		for _, b := range read {
			got = b.Pack(got)
		}
		w.equal("the same blocks, most of them packed", []bool{bytes.Equal(got, want), packed > len(read)*3/4}, []bool{true, true})
	}
}

func TestAPlainLogIsPackedOnceTheLevelAllowsAndKeepsItsMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, fs := newWorld(t, 1, 8), disktest.New()
		var raised atomic.Bool
		o := Options{FS: fs, Dir: "data", Signers: w, KeepPlain: func() bool { return !raised.Load() }}
		s, blocks := open(t, o), blocksOf(w.loners(1000, 1000)...)
		_, err := s.Ingest(blocks, IngestOptions{Frames: pack.NewPacker(pack.Train(blocks), pack.Light).Pack(blocks)})
		must(t, err)
		mark := s.Mark()
		time.Sleep(time.Minute)
		plain := disk.BytesIn(fs, "data/"+logDir)
		w.equal("the files, and whether they are plain", []any{fs.Files("data/" + logDir), plain == s.log.PlainBytes()}, []any{[]string{"data/log/00000001.log"}, true})
		raised.Store(true)
		time.Sleep(5 * time.Second)
		w.equal("it has shrunk", disk.BytesIn(fs, "data/"+logDir) < plain/4, true)
		o.FS = fs.Crash(nil)
		must(t, removeIndex(o))
		w.equal("the mark after a rebuild", open(t, o).Mark(), mark)
	})
}

func TestASmallGainWaitsUntilClaimsStopComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 8)
		s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w, segmentSize: 256 << 10})
		for some := range slices.Chunk(w.loners(1000, 1000), 100) {
			ingest(t, s, some...)
		}
		plain := s.log.Bytes()
		for range 20 {
			time.Sleep(packingRest / 2)
			ingest(t, s, w.observe(0, "more"))
		}
		w.equal("it has shrunk while claims came", s.log.Bytes() < plain, false)
		for range 20 {
			s.PutOffPacking()
			time.Sleep(packingRest / 2)
		}
		w.equal("it has shrunk in a heal", s.log.Bytes() < plain, false)
		time.Sleep(5 * time.Second)
		w.equal("it has shrunk since", s.log.Bytes() < plain/4, true)
	})
}
