package pack

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack/packtest"
)

var trained = sync.OnceValue(func() *Dictionary { return Train(packtest.Blocks(1, 1000)) })

// unpacksTo returns the frames' size.
func unpacksTo(t testing.TB, frames []Frame, d *Dictionary, want []claim.Block) (size int) {
	t.Helper()
	var got []claim.Block
	var room []byte
	for _, f := range frames {
		u, err := UnpackIn(f.Bytes, d, &room)
		if err != nil || len(f.Bytes) > MaxFrameBytes || Count(f.Bytes) != len(u.Blocks) {
			t.Fatalf("a frame of %d bytes: %v", len(f.Bytes), err)
		}
		got, size = append(got, u.Blocks...), size+len(f.Bytes)
	}
	if !slices.EqualFunc(got, want, sameBlock) {
		t.Fatalf("%d blocks unpacked to %d others", len(want), len(got))
	}
	return size
}

func sameBlock(a, b claim.Block) bool {
	return a.Signature == b.Signature && bytes.Equal(a.Payload, b.Payload)
}

func TestAPeersCopyOfTheDictionaryUnpacksClaimsFromHalfTheirSize(t *testing.T) {
	blocks, plain := packtest.Blocks(2, 1000), 0
	for _, b := range blocks {
		plain += b.Size()
	}
	d, err := ParseDictionary(trained().Bytes())
	if err != nil || d.ID() != trained().ID() {
		t.Fatal(err)
	}
	for _, effort := range []Effort{Light, Thorough} {
		frames := NewPacker(trained(), effort).Pack(blocks)
		with, without := unpacksTo(t, frames, d, blocks), unpacksTo(t, NewPacker(nil, effort).Pack(blocks), nil, blocks)
		if with > plain/2 || without > plain+plain/50 {
			t.Errorf("%d bytes became %d, and %d with no dictionary", plain, with, without)
		}
		if id, err := DictionaryOf(frames[0].Bytes); id != d.ID() {
			t.Errorf("the frame names %v: %v", id, err)
		}
		if _, err := Unpack(frames[0].Bytes, nil); !errors.Is(err, ErrOtherDictionary) {
			t.Errorf("with no dictionary: %v", err)
		}
	}
}

func TestPayloadsAtTheLimitsComeBack(t *testing.T) {
	random := make([]byte, claim.MaxPayload)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	blocks := []claim.Block{{Payload: random}, {Payload: make([]byte, claim.MaxPayload)}, {}, {Payload: bytes.Repeat(random[:1000], 640)}}
	blocks = append(blocks, slices.Repeat([]claim.Block{{Payload: random[:100]}}, 200)...)
	for size := 1; size < 2*longestText; size += 1 + size/4 { // every length of literals and of copies
		text := hex.AppendEncode(nil, random[:size/2])
		blocks = append(blocks, claim.Block{Payload: slices.Concat(text, text[:min(size/2, 40)], make([]byte, 40))}, claim.Block{Payload: make([]byte, size)})
	}
	for _, d := range []*Dictionary{nil, trained(), Train(nil), Train(blocks), Train(slices.Repeat(blocks[:2], 20))} {
		unpacksTo(t, NewPacker(d, Thorough).Pack(blocks), d, blocks)
	}
}

func TestRepackCopiesAnySubsetAndPacksTheRest(t *testing.T) {
	p, r := NewPacker(trained(), Thorough), rand.New(rand.NewPCG(1, 1))
	all, extra := packtest.Blocks(3, 600), packtest.Blocks(4, 600)
	frames := append(NewPacker(trained(), Light).Pack(all[:500]), NewPacker(nil, Light).Pack(all[500:])...)
	for _, oneIn := range []int{2, 10, 1000} {
		var blocks []claim.Block
		for i := range all {
			if r.IntN(oneIn) > 0 {
				blocks = append(blocks, all[i])
			}
			if r.IntN(oneIn) == 0 {
				blocks = append(blocks, extra[i])
			}
		}
		before := CodesOf(frames, blocks)
		repacked, copied := p.Repack(blocks, before), 0
		unpacksTo(t, repacked, trained(), blocks)
		for i, c := range CodesOf(repacked, blocks) {
			if bytes.Equal(c.Bytes(), before[i].Bytes()) {
				copied++
			} else if before[i].Dictionary() != nil && before[i].Leans() == 0 {
				t.Fatalf("block %d was packed again", i)
			}
		}
		if copied < len(blocks)/4 {
			t.Errorf("%d of %d were copied", copied, len(blocks))
		}
	}
}

// Whatever the encoder becomes, stored frames must mean the same.
func TestRecordedFramesStillUnpack(t *testing.T) {
	read := func(name string) []byte {
		b, err := os.ReadFile("testdata/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	d, err := ParseDictionary(read("dictionary"))
	if err != nil {
		t.Fatal(err)
	}
	unpacksTo(t, []Frame{{Bytes: read("frame")}}, d, packtest.Blocks(5, 20))
}

func FuzzAnyPayloadsComeBack(f *testing.F) {
	for _, b := range packtest.Blocks(6, 10) {
		f.Add(b.Payload, b.Payload[len(b.Payload)/2:])
	}
	packers := []*Packer{NewPacker(nil, Light), NewPacker(trained(), Thorough)}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		blocks := []claim.Block{{Payload: a}, {Payload: b}, {Payload: slices.Concat(b, a)}, {Payload: a}}
		if len(a)+len(b) > claim.MaxPayload {
			return
		}
		for _, p := range packers {
			unpacksTo(t, p.Pack(blocks), p.Dictionary(), blocks)
		}
	})
}

// A node checks a peer's frame whole, and then stores and reads its codes one by one. Both must give the same.
func FuzzAPeersFrameReadsTheSameInParts(f *testing.F) {
	for _, d := range []*Dictionary{nil, trained()} {
		for part := range slices.Chunk(packtest.Blocks(7, 24), 4) {
			f.Add(NewPacker(d, Light).Pack(part)[0].Bytes)
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		whole, err := Unpack(frame, trained())
		if err != nil {
			return
		}
		codes, _ := Split(nil, frame, trained())
		for i := range codes {
			blocks := make([]claim.Block, len(codes))
			if err := Decode(codes, blocks, i, new([]byte)); err != nil || !sameBlock(blocks[i], whole.Blocks[i]) {
				t.Fatalf("block %d by itself: %v", i, err)
			}
			if part, n := Join(nil, codes[i:]); n > 0 {
				unpacksTo(t, []Frame{{Bytes: part}}, trained(), whole.Blocks[i:i+n])
			}
		}
	})
}

func FuzzAPeersDictionaryPacksOrIsRefused(f *testing.F) {
	compressor, _ := zstd.NewWriter(nil, zstd.WithSingleSegment(true))
	decompressor, _ := zstd.NewReader(nil)
	blocks := packtest.Blocks(8, 40)
	content, _ := decompressor.DecodeAll(Train(blocks).Bytes(), nil)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if d, err := ParseDictionary(compressor.EncodeAll(content, nil)); err == nil {
			unpacksTo(t, NewPacker(d, Thorough).Pack(blocks[:8]), d, blocks[:8])
		}
	})
}

func BenchmarkClaim(b *testing.B) {
	blocks, p := packtest.Blocks(9, 1000), NewPacker(trained(), Thorough)
	frames := p.Pack(blocks)
	for name, work := range map[string]func(){"pack": func() { p.Pack(blocks) }, "unpack": func() { unpacksTo(b, frames, trained(), blocks) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(blocks)), "ns/claim")
		})
	}
}
