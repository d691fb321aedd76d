package pack

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack/packtest"
)

// oracle reads blocks with the library, as well as with the decoder.
type oracle struct {
	decoder
	library *zstd.Decoder
}

func newOracle(t testing.TB) *oracle {
	library, err := zstd.NewReader(nil, zstd.WithDecoderDicts(append(trained().appendZstdTables(nil), trained().known...)), zstd.WithDecoderConcurrency(1))
	if err != nil {
		t.Fatal(err)
	}
	return &oracle{library: library}
}

// reads reports whether the decoder takes a block, and fails if the library then reads it otherwise.
func (o *oracle) reads(t testing.TB, earlier, block []byte) bool {
	text, ok := o.block(trained(), slices.Grow(block, 8), []claim.Block{{Payload: earlier}})
	if usesAssembly {
		first := slices.Clone(text)
		usesAssembly = false
		second, alsoOK := o.block(trained(), slices.Grow(block, 8), []claim.Block{{Payload: earlier}})
		usesAssembly = true
		if ok != alsoOK || !bytes.Equal(first, second) {
			t.Fatalf("block %x is %q in assembly, and %q in Go", block, first, second)
		}
	}
	if !ok {
		return false
	}
	const header, raw, lastCompressed = "\x28\xb5\x2f\xfd\x01\x60\x01", 0, 5 // a window of 4 MiB, and dictionary 1
	framed := func(kind int, b []byte) []byte {
		return append([]byte{byte(len(b)<<3 | kind), byte(len(b) >> 5), byte(len(b) >> 13)}, b...)
	}
	want, err := o.library.DecodeAll(slices.Concat([]byte(header), framed(raw, earlier), framed(lastCompressed, block)), nil)
	if err != nil || !bytes.Equal(text, want[len(earlier):]) {
		t.Fatalf("block %x is %q, but to the library %q: %v", block, text, want, err)
	}
	return true
}

// eachBlock gives blocks of every form that the encoder writes, each with what it leans on.
func eachBlock(visit func(earlier, block []byte)) {
	random := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	blocks := packtest.Blocks(10, 40)
	for _, payload := range [][]byte{random[:20], random[:200], hex.AppendEncode(nil, random[:700]), bytes.Join(slices.Collect(slices.Chunk(random[:400], 2)), []byte(" in parse_"))} {
		blocks = append(blocks, claim.Block{Payload: slices.Concat(payload, bytes.Repeat([]byte("abc"), 40))})
	}
	p := NewPacker(trained(), Thorough)
	for i := 1; i < len(blocks); i++ {
		c := CodesOf(p.Pack(blocks[i-1:i+1]), blocks[i:i+1])[0]
		noise, n := binary.Uvarint(c.bytes)
		visit(bytes.Repeat(blocks[i-1].Payload, c.Leans()), c.bytes[n+int(noise):len(c.bytes)-signatureSize])
	}
}

func TestABlockWithAnyBitFlippedOrItsEndCutIsRefusedOrReadAsZstd(t *testing.T) {
	o := newOracle(t)
	eachBlock(func(earlier, block []byte) {
		if !o.reads(t, earlier, block) {
			t.Fatalf("block %x is refused", block)
		}
		for i := range block {
			o.reads(t, earlier, block[:i:i])
			for bit := range 8 {
				flipped := slices.Clone(block)
				flipped[i] ^= 1 << bit
				o.reads(t, earlier, flipped)
			}
		}
	})
}

func FuzzABlockIsRefusedOrReadAsZstd(f *testing.F) {
	o := newOracle(f)
	eachBlock(func(earlier, block []byte) { f.Add(earlier, block) })
	f.Fuzz(func(t *testing.T, earlier, block []byte) {
		o.reads(t, earlier[:min(len(earlier), mostShared)], block[:min(len(block), longestText)])
	})
}
