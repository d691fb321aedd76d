package corpus

import (
	"math"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func text(w *Writer, kind Kind, size int) (all []byte) {
	for len(all) < size {
		all = append(all, w.Body(kind)...)
	}
	return all[:size]
}

// ratio returns how many times zstd shrinks the next pieces of a size.
func ratio(t *testing.T, w *Writer, kind Kind, size int, options ...zstd.EOption) float64 {
	t.Helper()
	encoder, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1))...)
	if err != nil {
		t.Fatal(err)
	}
	const pieces = 20
	packed := 0
	for range pieces {
		packed += len(encoder.EncodeAll(text(w, kind, size), nil))
	}
	return float64(pieces*size) / float64(packed)
}

func TestBodiesCompressAsRealTextDoes(t *testing.T) {
	for kind, want := range map[Kind]float64{Logs: 4.6, Scanner: 7, Prose: 2.6} {
		for seed := range uint64(3) {
			got := ratio(t, New(seed), kind, 64<<10)
			t.Logf("%s: %.2f", kind, got)
			if math.Abs(got/want-1) > 0.07 {
				t.Errorf("%s of seed %d shrinks %.2f times, want about %.1f", kind, seed, got, want)
			}
		}
	}
}

func TestADictionaryGoesStale(t *testing.T) {
	for _, kind := range Kinds {
		w := New(1)
		dictionary := zstd.WithEncoderDictRaw(1, text(w, kind, 256<<10))
		fresh := ratio(t, w, kind, 16<<10, dictionary)
		w.written += 5_000_000
		stale := ratio(t, w, kind, 16<<10, dictionary)
		t.Logf("%s: %.2f, then %.2f", kind, fresh, stale)
		if stale > 0.97*fresh {
			t.Errorf("%s shrinks %.2f times with a new dictionary, and still %.2f with an old one", kind, fresh, stale)
		}
	}
}

func TestASeedGivesItsOwnText(t *testing.T) {
	for _, kind := range Kinds {
		first, again, other := New(1).Body(kind), New(1).Body(kind), New(2).Body(kind)
		if first != again || first == other {
			t.Errorf("seeds 1, 1 and 2 gave:\n%s\n%s\n%s", first, again, other)
		}
	}
}

func BenchmarkBody(b *testing.B) {
	for _, kind := range Kinds {
		b.Run(string(kind), func(b *testing.B) {
			w, bytes := New(1), 0
			for b.Loop() {
				bytes += len(w.Body(kind))
			}
			b.ReportMetric(float64(bytes)/float64(b.N), "bytes")
		})
	}
}
