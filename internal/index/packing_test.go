package index

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// packedRows returns rows whose fields are each absent, constant, sparse, close together or random, and some of which have outliers.
func packedRows(rng *rand.Rand, spec ColumnSpec, n int) []byte {
	rows, at := make([]byte, n*spec.Row), 0
	for _, size := range spec.Fields {
		base, spread, zeros, outliers := randomBytes(rng, size), rng.IntN(size+1), rng.IntN(5), rng.IntN(3) == 0
		for row := range n {
			field := rows[row*spec.Row+at:][:size]
			if rng.IntN(4) >= zeros {
				copy(field, base)
				copy(field, randomBytes(rng, spread))
			}
			if outliers && rng.IntN(20) == 0 {
				copy(field, randomBytes(rng, size))
			}
		}
		at += size
	}
	return rows
}

func TestPackedRowsReadBackAsTheirShapeChanges(t *testing.T) {
	forSeeds(t, 4, func(t *testing.T, rng *rand.Rand) {
		for _, stride := range []int{0, 2} {
			checkPackedRows(t, rng, ColumnSpec{Name: "rows", Row: 25, Fields: []int{7, 1, 4, 7, 2, 3, 1}, Stride: stride})
		}
	})
}

func checkPackedRows(t *testing.T, rng *rand.Rand, spec ColumnSpec) {
	fs := disktest.New()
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
		if sizes, err := Sizes(fs, testDir); err != nil || sizes["rows"] > max(int64(len(want)), 8*pageSize) {
			t.Errorf("%d bytes take %d (%v)", len(want), sizes["rows"], err)
		}
		must(t, db.Close())
	}
}

func FuzzUnpack(f *testing.F) {
	spec := &ColumnSpec{Row: 12, Fields: []int{7, 1, 4}, Stride: 2}
	rows, page := packedRows(rand.New(rand.NewPCG(3, 4)), *spec, 61), make([]byte, pageContent)
	new(packer).pack(spec, page, rows[:60*spec.Row], 0)
	f.Add(page, int16(7))
	f.Fuzz(func(t *testing.T, content []byte, skip int16) {
		page := make([]byte, pageContent)
		copy(page, content)
		_, err := spec.unpack(make([]byte, mostPageRows*spec.Row), page, int(skip))
		onlyCorrupt(t, err)
		if row := spec.parseRow(nil, content); len(row) != spec.Row {
			t.Errorf("a carried row has %d bytes", len(row))
		}
	})
}

func BenchmarkPacking(b *testing.B) {
	spec := &ColumnSpec{Row: 52, Fields: []int{2, 2, 3, 7, 7, 7, 7, 7, 4, 4, 2}}
	rows, page, p := packedRows(rand.New(rand.NewPCG(5, 6)), *spec, 57)[:56*spec.Row], make([]byte, pageContent), new(packer)
	n := p.pack(spec, page, rows, 0)
	b.Run("pack a page", func(b *testing.B) {
		for b.Loop() {
			p.pack(spec, page, rows, 0)
		}
	})
	b.Run("unpack a row", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_, _ = spec.unpack(rows[:spec.Row], page, i%n)
		}
	})
	b.Run("unpack a page", func(b *testing.B) {
		for b.Loop() {
			_, _ = spec.unpack(rows, page, 0)
		}
	})
}
