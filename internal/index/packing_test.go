package index

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// packedRows returns rows whose fields are each absent, constant, sparse, close together or random.
func packedRows(rng *rand.Rand, spec ColumnSpec, n int) []byte {
	rows, at := make([]byte, n*spec.Row), 0
	for _, size := range spec.Fields {
		base, spread, zeros := randomBytes(rng, size), rng.IntN(size+1), rng.IntN(5)
		for row := range n {
			field := rows[row*spec.Row+at:][:size]
			if rng.IntN(4) >= zeros {
				copy(field, base)
				copy(field, randomBytes(rng, spread))
			}
		}
		at += size
	}
	return rows
}

func TestPackedRowsReadBackAsTheirShapeChanges(t *testing.T) {
	spec := ColumnSpec{Name: "rows", Row: 25, Fields: []int{7, 1, 4, 7, 2, 3, 1}}
	rng, fs := rand.New(rand.NewPCG(1, 2)), disktest.New()
	var want []byte
	for range 30 {
		db, err := open(fs, testDir, nil, []ColumnSpec{spec}, tinyGeometry)
		must(t, err)
		for range 1 + rng.IntN(4) {
			rows := packedRows(rng, spec, 1<<rng.IntN(12)+rng.IntN(3))
			db.Column("rows").Append(rows)
			want = append(want, rows...)
			must(t, db.Freeze(nil)())
			for range 50 {
				from := rng.IntN(len(want)/spec.Row) * spec.Row
				got := randomBytes(rng, min(spec.Row<<rng.IntN(13), len(want)-from))
				must(t, db.Column("rows").ReadAt(got, uint64(from)))
				if !bytes.Equal(got, want[from:][:len(got)]) {
					t.Fatalf("the %d bytes at %d of %d differ", len(got), from, len(want))
				}
			}
		}
		must(t, db.Check(t.Context()))
		if db.DiskBytes() > max(int64(len(want)), 8*pageSize) {
			t.Errorf("%d bytes take %d", len(want), db.DiskBytes())
		}
		must(t, db.Close())
	}
}

func FuzzUnpack(f *testing.F) {
	spec := ColumnSpec{Row: 12, Fields: []int{7, 1, 4}}
	rows := packedRows(rand.New(rand.NewPCG(3, 4)), spec, 61)
	f.Add(packing(spec.Fields).pack(nil, rows[:60*spec.Row], spec.Row), uint8(60))
	f.Fuzz(func(t *testing.T, content []byte, rows uint8) {
		page, n := make([]byte, pageContent), int(rows%mostPageRows)+1
		copy(page, content)
		onlyCorrupt(t, packing(spec.Fields).unpack(make([]byte, n*spec.Row), page, spec.Row, 0, n))
	})
}

func BenchmarkPacking(b *testing.B) {
	const n = 56
	spec := ColumnSpec{Row: 52, Fields: []int{2, 2, 3, 7, 7, 7, 7, 7, 4, 4, 2}}
	rows, page := packedRows(rand.New(rand.NewPCG(5, 6)), spec, n+1), make([]byte, 4*pageSize)
	b.Run("pack a page", func(b *testing.B) {
		for b.Loop() {
			packing(spec.Fields).pack(page[:0], rows[:n*spec.Row], spec.Row)
		}
	})
	b.Run("unpack a row", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_ = packing(spec.Fields).unpack(rows[:spec.Row], page, spec.Row, i%n, n)
		}
	})
}
