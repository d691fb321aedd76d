package reconcile

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/reconcile/riblt"
)

const sketchCells = 1 << 18 // enough for 100,000 differences

func sketchOf(ids []claim.ID, cells int) *riblt.Sketch {
	s := riblt.NewSketch(riblt.Key{1}, cells)
	for _, id := range ids {
		s.Add(id)
	}
	return s
}

// pullCells asks for one cell, then for 1.4 times the gap in size, then for a quarter more each round.
func pullCells(ours, theirs *riblt.Sketch, gap int) (o outcome, err error) {
	d := riblt.NewDecoder(ours)
	for have, want := 0, 1; !d.Done(); have, want = want, min(max(want+want/4+4, gap*14/10), len(theirs.Cells)) {
		if err := d.Receive(theirs.Cells[have:want]); err != nil {
			return o, err
		}
		o.bytes += 16 + (want-have)*riblt.CellSize
		o.rounds++
	}
	o.missing, o.peerLacks = sorted(d.Theirs), len(d.Ours) > 0
	return o, nil
}

func TestSketchEqualsThePlainDifference(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids, rng := drawIDs(t)
		ours, theirs := drawSide(t, rng, ids), drawSide(t, rng, ids)
		got, err := pullCells(sketchOf(ours, 1<<16), sketchOf(theirs, 1<<16), 0)
		check(t, err)
		if want := difference(theirs, memoryOf(t, ours), Window{}); !slices.Equal(got.missing, want) {
			t.Fatalf("found %d ids, want %d", len(got.missing), len(want))
		}
	})
}

func TestSketchCannotTellMoreThanItsSize(t *testing.T) {
	if _, err := pullCells(sketchOf(nil, 1000), sketchOf(steadyIDs(1, 900), 1000), 0); !errors.Is(err, riblt.ErrUndecodable) {
		t.Errorf("got %v", err)
	}
}

// BenchmarkKeptSketch times an exchange between sketches kept up to date under a lasting key.
func BenchmarkKeptSketch(b *testing.B) {
	ids := steadyIDs(1, *benchSize)
	theirs := sketchOf(ids, sketchCells)
	eachDifference(b, ids, func(b *testing.B, lacking []claim.ID) {
		ours := sketchOf(nil, sketchCells)
		copy(ours.Cells, theirs.Cells)
		for _, id := range lacking {
			ours.Remove(id)
		}
		var got outcome
		for b.Loop() {
			var err error
			got, err = pullCells(ours, theirs, len(lacking))
			check(b, err)
		}
		if !slices.Equal(got.missing, lacking) {
			b.Fatalf("found %d ids, want %d", len(got.missing), len(lacking))
		}
		b.ReportMetric(float64(got.bytes), "wire-B")
		b.ReportMetric(float64(got.rounds), "rounds")
	})
}

// BenchmarkFreshSketch times the pass that a key for each exchange adds on each side.
func BenchmarkFreshSketch(b *testing.B) {
	ids := steadyIDs(1, *benchSize)
	for name, cells := range map[string]int{"cells=32": 32, "cells=262144": sketchCells} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sketchOf(ids, cells)
			}
		})
	}
}
